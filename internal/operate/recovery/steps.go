package recovery

import (
	"slices"

	"tidewell.dev/homeport/internal/alarm"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// planner has a method for each way out of a wait. Each returns its steps, if the statuses call for any.
type planner struct {
	Statuses
	Options
}

// steps puts first what gives groups their leaders, then what lets the regions confirm each other, and last what has
// one go on without the other.
func (p planner) steps() []Step {
	return slices.Concat(
		each(p.listing(pb.WaitVotersMissing), p.spareVoters),
		p.declareFormerMachinesOff(),
		p.goOnFromWhatIsLeft(),
		p.chooseFork(),
		each(p.listing(pb.WaitDamaged), p.giveUpDamage),
		each(p.where(p.mustMakeWay), p.takeOverFromEarlierFounding),
		each(p.where(p.mustTakeOver), p.takeOver),
		each(p.where(p.isHeldBack), p.takeOverWithWhatIsLeft),
		each(p.where(p.mustGoOnUnconfirmed), p.goOnUnconfirmed),
		each(p.where(p.mustRelieve), p.takeOverByVote),
		each(p.listing(pb.WaitCredentialsFrozen), p.thawCredentials),
		each(p.where(p.mustJudgeTokensAlone), p.judgeTokensAlone),
	)
}

func each(regions []pb.Region, step func(pb.Region) Step) (steps []Step) {
	for _, region := range regions {
		steps = append(steps, step(region))
	}
	return steps
}

// where leaves out a region on empty disks, of which no word is true.
func (p planner) where(holds func(pb.Region) bool) []pb.Region {
	return slices.DeleteFunc(p.answering(), func(r pb.Region) bool { return p.lists(r, pb.WaitNotFounded) || !holds(r) })
}

// words says the same to each of the regions, for the histories that have been seen.
func (p planner) words(what string, to ...pb.Region) (orders []Order) {
	for _, region := range to {
		word := &pb.VouchRequest{For: what, AcceptRisk: true, Histories: p.historyNames(), UnixMs: p.Date.UnixMilli()}
		orders = append(orders, Order{region, &pb.Request{Body: &pb.Request_Vouch{Vouch: word}}})
	}
	return orders
}

// withFormerMachinesOff has a step's words say that too.
func withFormerMachinesOff(step Step) Step {
	for _, order := range step.Orders {
		order.Request.GetVouch().FormerMachinesOff = true
		step.Assumes = append(step.Assumes, Assumption{FormerMachinesOff, order.Region})
	}
	return step
}

func (p planner) failover(survivor pb.Region, order *pb.FailoverRequest) Order {
	order.From = survivor.Other()
	order.UnixMs = p.Date.UnixMilli()
	return Order{survivor, &pb.Request{Body: &pb.Request_Failover{Failover: order}}}
}

func (p planner) spareVoters(region pb.Region) Step {
	return Step{
		Does:    about(region, "let %[1]s go on without its missing nodes"),
		Orders:  p.words("disks", region),
		Assumes: []Assumption{{NothingElseLeft, region}, {FormerMachinesOff, region}},
		Loses: about(region, "writes that only %[1]s's missing nodes have, "+
			"if a running node is on an old, empty or damaged disk"),
		letsShardsMeet: true,
		sparesVotersOf: region,
	}
}

// mayHavePredecessor reports whether the other region says so, or a witness that answers holds the region up. One that
// is deposed and cut off could do nothing with the word.
func (p planner) mayHavePredecessor(region pb.Region) bool {
	if p.deposed(region) && !p.Statuses[region].GetLink().GetUp() {
		return false
	}
	heldByWitness := p.lists(region, pb.WaitWitnessAwaited) && p.Statuses[region].WitnessAnswers
	return heldByWitness || p.lists(region, pb.WaitPredecessorMayRun)
}

func (p planner) declareFormerMachinesOff() []Step {
	successors := p.where(p.mayHavePredecessor)
	if len(successors) == 0 {
		return nil
	}
	step := Step{Does: "declare the former machines powered off", Orders: p.words("replaced", successors...)}
	step.letsShardsMeet = true
	return []Step{withFormerMachinesOff(step)}
}

func (p planner) goOnFromWhatIsLeft() []Step {
	forgetful := p.listing(pb.WaitBothForgot)
	if len(forgetful) == 0 {
		return nil
	}
	step := Step{
		Does:    "let both regions go on from the disks that they have",
		Orders:  p.words("recovery", forgetful...),
		Assumes: ofBoth(NothingElseLeft),
		Loses:   "writes that neither region's running nodes have; `homeport losses` will list when those were made",
	}
	if directories := p.forgetfulDirectories(); p.Keep.Valid() && len(directories) > 0 {
		step.letsShardsMeet = true
		for _, order := range step.Orders {
			order.Request.GetVouch().Histories = directories
		}
	}
	if len(p.listing(pb.WaitPredecessorMayRun, pb.WaitWitnessAwaited)) > 0 {
		step = withFormerMachinesOff(step)
	}
	return []Step{step}
}

func (p planner) chooseFork() []Step {
	if len(p.listing(pb.WaitForked)) == 0 {
		return nil
	}
	return []Step{{
		Does:        about(p.Keep, "keep %[1]s's side of the shards that have forked"),
		Orders:      p.words("fork", p.Keep),
		Loses:       about(p.Keep, "writes that only %[2]s's side of a fork has; they go to the ledger"),
		choosesSide: true,
	}}
}

func (p planner) giveUpDamage(region pb.Region) Step {
	return Step{
		Does:    about(region, "give up %[1]s's damaged shards for %[2]s's records"),
		Orders:  p.words("damage", region),
		Assumes: []Assumption{{DamageLasts, region}},
		Loses:   about(region, "writes that only %[1]s's damaged shards have; what can be read of them goes to the ledger"),
	}
}

// mustMakeWay reports whether the other region was founded again. If it serves, the operator has reached its earlier
// machines, and would not count those among the ones that it has left.
func (p planner) mustMakeWay(region pb.Region) bool {
	return p.lists(region, pb.WaitRivalFounding) && p.Statuses[region.Other()].GetState() != "serving"
}

// takeOverFromEarlierFounding fences the other region's silent directory, so that the one which answers can rejoin.
func (p planner) takeOverFromEarlierFounding(region pb.Region) Step {
	step := p.takeOverOn(Assumption{FormerMachinesOff, region.Other()})
	step.Does = about(region, "have %[1]s take over from %[2]s's former machines, "+
		"which must be powered off even if %[2]s has gone back to them")
	return step
}

// mustTakeOver reports whether the other region is gone, and this one has yet to take over, or must do so in a new
// term. A word for the region would leave the other's tenants without a writer, and would be false if that had taken
// over.
func (p planner) mustTakeOver(region pb.Region) bool {
	unsure := p.lists(region, pb.WaitRegionUnconfirmed, pb.WaitLeaseLapsed, pb.WaitShardUnconfirmed)
	return p.peerIsGone(region) && (p.Statuses[region].Deposed != region.Other() || unsure)
}

func (p planner) takeOver(region pb.Region) Step {
	step := p.takeOverOn(Assumption{RegionDown, region.Other()})
	if !p.alone(region) {
		step = p.takeOverOn(Assumption{FormerMachinesOff, region.Other()})
		step.Assumes = append(step.Assumes, Assumption{NothingElseLeft, region.Other()})
	}
	step.Does = about(region, "have %[1]s take over from %[2]s")
	return step
}

// takeOverOn orders a takeover from a region, which the assumption says cannot be writing.
func (p planner) takeOverOn(down Assumption) Step {
	region := down.Region.Other()
	unconfirmed := p.lists(region, pb.WaitRegionUnconfirmed, pb.WaitWitnessAwaited)
	step := p.beforeTakeover(region, unconfirmed)
	step.Assumes = slices.Insert(step.Assumes, 0, down)
	if unconfirmed {
		step = withFormerMachinesOff(step)
	}
	order := &pb.FailoverRequest{ConfirmDown: true}
	if p.Statuses[region].Witness == "down" {
		order.WitnessStopped = true
		step.Assumes = append(step.Assumes, Assumption{Fact: WitnessStopped})
	}
	step.Orders = append(step.Orders, p.failover(region, order))
	return step
}

// beforeTakeover begins a step with what a takeover strands, and with the word for the disks if the order needs that.
func (p planner) beforeTakeover(survivor pb.Region, unconfirmed bool) (step Step) {
	step.Loses = about(survivor, "writes that %[2]s had not sent to %[1]s; they go to the ledger if its disks come back")
	lacksOutage := alarm.OutageUndelivered.In(p.Statuses[survivor].Alarms)
	if lacksOutage {
		step.Loses += ". The change feed may have shown some of them"
	}
	if unconfirmed || lacksOutage {
		step.Orders = p.words("disks", survivor)
		step.Assumes = []Assumption{{NothingElseLeft, survivor}}
	}
	return step
}

// peerIsComing reports whether the other region is within reach, and is to get a word first. It can then confirm this
// one, which is safer than any word for doing without it. A word cannot spare two of a group's three machines.
func (p planner) peerIsComing(region pb.Region) bool {
	other := region.Other()
	spared := p.lists(other, pb.WaitVotersMissing) && len(p.Statuses[other].NodesSilent) <= 1
	return p.Statuses[region].GetLink().GetUp() && (spared || p.lists(other, pb.WaitBothForgot, pb.WaitPredecessorMayRun))
}

func (p planner) isHeldBack(region pb.Region) bool {
	return p.lists(region, pb.WaitTakeoverHeldBack) && !p.deposed(region) && !p.peerIsComing(region)
}

func (p planner) takeOverWithWhatIsLeft(region pb.Region) Step {
	return Step{
		Does:    about(region, "let %[1]s's shards take over with the records that they have"),
		Orders:  p.words("disks", region),
		Assumes: []Assumption{{NothingElseLeft, region}},
		Loses:   about(region, "if %[1]s's disks are old, even `both` writes, until %[2]s's disks come back"),
	}
}

// mustGoOnUnconfirmed reports whether the region waits for another that runs, but cannot confirm it. While the link is
// up and all the other's nodes run, that confirmation is on its way, unless the witness holds it up.
func (p planner) mustGoOnUnconfirmed(region pb.Region) bool {
	if p.peerIsGone(region) || p.deposed(region) || p.Statuses[region].Deposed == region {
		return false
	}
	// Regions that reach each other can be given words that are true of old disks too, so they are not offered this
	// one.
	meeting := p.listing(pb.WaitBothForgot, pb.WaitPredecessorMayRun, pb.WaitRivalFounding)
	if p.Statuses[region].GetLink().GetUp() && len(meeting) > 0 && p.Statuses[region.Other()].GetShardsSilent() == 0 {
		return false
	}
	other := p.Statuses[region.Other()]
	unheard := !p.Statuses[region].GetLink().GetUp() || len(other.GetNodesSilent()) > 0 && !p.peerIsComing(region)
	return p.lists(region, pb.WaitWitnessAwaited, pb.WaitLeaseLapsed) ||
		unheard && p.lists(region, pb.WaitRegionUnconfirmed, pb.WaitShardUnconfirmed, pb.WaitTokensRefused)
}

func (p planner) goOnUnconfirmed(region pb.Region) Step {
	return withFormerMachinesOff(Step{
		Does:    about(region, "let %[1]s write without %[2]s's confirmation"),
		Orders:  p.words("region", region),
		Assumes: []Assumption{{DisksCurrent, region}, {NotTakenOver, region}},
	})
}

// mustRelieve reports whether the other region has shards whose machines are gone or whose disks hang, and this one
// could serve their tenants.
func (p planner) mustRelieve(region pb.Region) bool {
	own, other := p.Statuses[region], p.Statuses[region.Other()]
	crippled := other.GetShardsSilent() > 0 && len(other.GetNodesSilent()) > 1
	crippled = crippled || p.lists(region.Other(), pb.WaitDisksHang)
	able := own.GetShardsSilent() == 0 && !p.lists(region, pb.WaitDisksHang)
	return crippled && able && own.GetWitness() == "up" && !own.GetDeposed().Valid()
}

func (p planner) takeOverByVote(region pb.Region) Step {
	step := p.beforeTakeover(region, false)
	step.Does = about(region, "have %[1]s take over from %[2]s, with the witness's vote")
	step.Orders = append(step.Orders, p.failover(region, &pb.FailoverRequest{}))
	return step
}

func (p planner) thawCredentials(region pb.Region) Step {
	return Step{
		Does:    about(region, "let %[1]s change credentials again"),
		Orders:  p.words("replaced", region),
		Assumes: ofBoth(FormerMachinesOff),
	}
}

// mustJudgeTokensAlone reports whether the region has taken over, or is about to, and cannot ask the other what was
// revoked. That its disks are all that is left does not say that they have every revocation.
func (p planner) mustJudgeTokensAlone(region pb.Region) bool {
	survives := p.Statuses[region].Deposed == region.Other() || p.peerIsGone(region)
	return survives && p.lists(region, pb.WaitTokensRefused) && !p.deposed(region) && !p.peerIsComing(region)
}

func (p planner) judgeTokensAlone(region pb.Region) Step {
	return Step{
		Does:    about(region, "let %[1]s judge tokens without asking %[2]s what it has revoked"),
		Orders:  p.words("credentials", region),
		Assumes: []Assumption{{RevocationsKnown, region}},
	}
}
