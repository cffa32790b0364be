package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	surveyWait = 400 * time.Millisecond
	// inFullFor is how long surveys are made in full after a brief one has left a doubt, so that each is made only once.
	inFullFor = 2 * time.Second
	// meshNodes is the largest region in which any node may ask all the others. In a larger one that
	// would soon connect every pair, so one node surveys for all.
	meshNodes = 16
)

// survey is what the region's nodes say of themselves.
type survey struct {
	// shards has each shard's leader's report or else a follower's; nil if no replica is ready.
	shards         []*pb.ShardStatus
	traffic        []*pb.NodeTraffic
	alarms         []string
	waits          []*pb.Wait
	replicasBehind uint32
	bootIDs        []uint64 // see pb.StatusResponse
	rescuing       []uint32 // see routerpb.Answer
	keeping        []uint32 // the same
	leaseTerm      uint64   // the same

	// A brief one has these too. listed is shards as it was without the summaries. See summary.go.
	summaries []*routerpb.Summary
	listed    []*pb.ShardStatus
	abridged  bool
}

// askAll puts a question to every node, or to those that are not known to be down.
func (r *Region) askAll(q *routerpb.Question, evenDown bool, done func([]*routerpb.Answer)) {
	_, peers := r.nodes(evenDown)
	if leader, ignored := r.Directory.IgnoredLeader(); ignored && !slices.Contains(peers, leader) {
		peers = append(peers, leader) // This node's map is not that directory's.
	}
	r.askEach(peers, q, done)
}

func (r *Region) nodes(evenDown bool) (names []string, peers []machine.Peer) {
	names, peers = []string{r.m.Self().Name}, []machine.Peer{r.m.Self().Peer}
	if topology := r.Directory.Near(); topology != nil {
		for _, m := range topology.Members {
			if m.Name != r.m.Self().Name && (evenDown || r.mayAnswer(m)) {
				names = append(names, m.Name)
				peers = append(peers, m.Peer)
			}
		}
	}
	return names, peers
}

// mayAnswer reports whether a node is worth asking. A directory with no majority cannot note that one is back, but its heartbeats show it.
func (r *Region) mayAnswer(m directory.Member) bool { return !m.Down || r.host.Up(m.Name) }

// askEach gives nil for a node that does not answer. There must be at least one.
func (r *Region) askEach(peers []machine.Peer, q *routerpb.Question, done func([]*routerpb.Answer)) {
	answers, left := make([]*routerpb.Answer, len(peers)), len(peers)
	for i, peer := range peers {
		answered := func(a *routerpb.Answer) {
			answers[i] = a
			left--
			if left == 0 {
				done(answers)
			}
		}
		if deadline := r.m.Now().Add(surveyWait); q.GetWord() != nil {
			r.Router.AskNodeInTime(peer, q, deadline, answered)
		} else {
			r.Router.AskNode(peer, q, deadline, answered)
		}
	}
}

// rescuing reports whether some replica of a shard has writes that are yet to be filed in the ledger. Any tenant can cause this
// question, so it goes only to this node and to those on which the shard is placed, and they report nothing else.
func (r *Region) rescuing(id uint32, done func(bool)) {
	peers := []machine.Peer{r.m.Self().Peer}
	if topology := r.Directory.Near(); topology != nil && int(id) < len(topology.Shards) {
		for _, i := range topology.Shards[id] {
			if m := topology.Members[i]; m.Name != r.m.Self().Name && r.mayAnswer(m) {
				peers = append(peers, m.Peer)
			}
		}
	}
	q := &routerpb.Question{Body: &routerpb.Question_Survey{Survey: &routerpb.Survey{OnlyRescuing: true}}}
	r.askEach(peers, q, func(answers []*routerpb.Answer) {
		done(slices.ContainsFunc(answers, func(a *routerpb.Answer) bool {
			return slices.Contains(a.GetRescuing(), id) || slices.Contains(a.GetKeeping(), id)
		}))
	})
}

// ReportRescuing names the shards for which this node knows of writes that are yet to be filed in the ledger.
func (r *Region) ReportRescuing() *routerpb.Answer {
	a := &routerpb.Answer{Rescuing: r.Mirror.RemoteRescuing(), Keeping: r.Mirror.RemoteKeeping()}
	for _, id := range r.host.Keeping() {
		a.Keeping = append(a.Keeping, uint32(id))
	}
	for _, id := range r.host.Rescuing() {
		a.Rescuing = append(a.Rescuing, uint32(id))
	}
	return a
}

// Report is what this node says of itself in a survey.
func (r *Region) Report(q *routerpb.Survey, answer func(*routerpb.Answer)) {
	a := &routerpb.Answer{}
	var replicas []*shard.Shard
	var summary *routerpb.Summary
	if q.Brief && r.Mirror.Rests() {
		summary = &routerpb.Summary{}
		replicas, a.Abridged = r.Mirror.LedOrRestless()
	} else {
		replicas = slices.Collect(r.Router.Replicas)
	}
	r.reportShards(a, replicas, summary, func() {
		r.reportNode(a)
		answer(a)
	})
}

func (r *Region) reportNode(a *routerpb.Answer) {
	rescuing := r.ReportRescuing()
	a.Rescuing, a.Keeping = rescuing.Rescuing, rescuing.Keeping
	a.Alarms = append(r.Mirror.Alarms(), r.Directory.Alarms()...)
	a.Waits = r.waits()
	a.BootIds = []uint64{r.m.Self().BootID}
	standing := r.Lease.Standing()
	if r.Lease.Holds(standing.Term) {
		a.LeaseTerm = standing.Term
	}
	replicas, _ := r.host.RestlessReplicas()
	for _, c := range replicas {
		if c.Behind {
			a.ReplicasBehind++
		}
		a.Alarms = append(a.Alarms, r.damageAlarms(c)...)
	}
	if r.Traffic != nil {
		a.Traffic = []*pb.NodeTraffic{r.Traffic()}
	}
	if r.Mismatches != nil {
		a.Alarms = append(a.Alarms, r.Mismatches()...)
	}
	if r.Directory.AwaitsCredentials() && standing.RemoteDirectoryUp {
		a.Alarms = append(a.Alarms, alarm.CredentialsUnrecorded.Sayf("%s refuses every token but the bootstrap one until it has recorded what %s revoked. "+
			"If that lasts, mend its directory's disks", r.region.Name(), r.region.Other().Name()))
	}
	if r.Directory.ReseatHeld() && !r.Lease.Standing().RemoteDirectoryUp {
		a.Alarms = append(a.Alarms, alarm.DirectoryHeld.Sayf("%[1]s drains or replaces no further machine of its directory until %[2]s has heard of the last, "+
			"since that would cost it its lease. Mend the link, or start %[2]s", r.region.Name(), r.region.Other().Name()))
	}
	if cramped := r.Directory.Cramped(); len(cramped) > 0 {
		a.Alarms = append(a.Alarms, alarm.NoRoomToRebuild.Sayf("replicas are not rebuilt on or moved to %s, "+
			"since that would leave under a fifth of their disks. Bring back the nodes that are down, or add nodes",
			strings.Join(cramped, ", ")))
	}
	self := r.m.Self().Name // both ends use the same words, so that the link is listed once
	for _, node := range r.GoneRound() {
		a.Alarms = append(a.Alarms, alarm.NodesApart.Sayf("%s and %s cannot reach each other, and pass requests by way of "+
			"a third node. Mend the network between the two", min(self, node), max(self, node)))
	}
	for _, node := range r.host.BrokenLinks() {
		a.Alarms = append(a.Alarms, alarm.NodesApart.Sayf("%s and %s cannot reach each other, so their shards would stop if the node that leads them did. "+
			"Mend the network between the two before you stop any other node", min(self, node), max(self, node)))
	}
	for _, f := range r.host.KeptFiles() {
		a.Alarms = append(a.Alarms, r.keptFileAlarm(f))
	}
	if r.host.Pressure().DiskFull {
		a.Alarms = append(a.Alarms, alarm.DiskFull.Sayf("the disk of %s is nearly full, and writes other than deletes are refused", r.m.Self().Name))
	}
}

// wideDamage is so many values, which one round of repair cannot mend.
const wideDamage = 512

// mostNamedLosses bounds a replica's alarms, since one bad file may have held thousands of records.
const mostNamedLosses = 10

// damageAlarms names what a replica cannot read and cannot get. The words leave out the node, so that each is listed once.
func (r *Region) damageAlarms(c replica.ReplicaReport) (alarms []string) {
	group, describe := "the directory", func(*engine.Damage) string { return "part of the directory" }
	if c.ID != replica.DirectoryGroup {
		group, describe = fmt.Sprint("shard ", c.ID), r.Router.Replica(uint32(c.ID)).Describe
	}
	if c.Held {
		alarms = append(alarms, alarm.DamageUnrepaired.Sayf("damage on %s keeps its replica of %s from applying writes", r.m.Self().Name, group))
	}
	if c.Differs {
		alarms = append(alarms, alarm.ReplicaDiffers.Sayf("the replica of %s on %s differs from another, and answers nothing. "+
			"It is rebuilt once the other replicas' nodes are up; see docs/runbooks/damaged-data.md",
			group, r.m.Self().Name))
	}
	if c.Damaged-len(c.Lost) >= wideDamage {
		alarms = append(alarms, alarm.DamageUnrepaired.Sayf("%s is repairing wide damage to its replica of %s. "+
			"If the other replicas are sound, replace its disk", r.m.Self().Name, group))
	}
	for _, node := range c.Awaited {
		alarms = append(alarms, alarm.ReplicaAwaited.Sayf("%s waits for %s, which may have what its other replicas have lost; start that node, on an empty disk if need be", group, node))
	}
	if c.Stuck != nil {
		alarms = append(alarms, alarm.OnlyCopy.Sayf("%s may have the only copy of writes to %s, and its disk keeps it from handing them to the ledger. "+
			"Do not empty it; see its log", r.m.Self().Name, group))
	} else if c.Unfiled {
		alarms = append(alarms, alarm.OnlyCopy.Sayf("%s may have the only copy of writes to %s. They go to the ledger once both regions serve the shard; "+
			"do not empty its disk until then", r.m.Self().Name, group))
	}
	for _, d := range c.Lost[:min(len(c.Lost), mostNamedLosses)] {
		alarms = append(alarms, alarm.DamageUnrepaired.Sayf("damage to %s cannot be repaired from any replica within reach", describe(d)))
	}
	if more := len(c.Lost) - mostNamedLosses; more > 0 {
		alarms = append(alarms, alarm.DamageUnrepaired.Sayf("damage to %d more values of %s cannot be repaired either", more, group))
	}
	return alarms
}

// survey asks the region's surveyor, if it has one that answers, and otherwise every node.
func (r *Region) survey(brief bool, done func(*survey)) {
	brief = brief && r.Directory.Level() >= release.Rolling
	surveyor, ok := r.surveyor()
	if !ok {
		r.surveyHere(brief, done)
		return
	}
	q := &routerpb.Question{Body: &routerpb.Question_Survey{Survey: &routerpb.Survey{Region: true, Brief: brief}}}
	// It may have to finish one survey before it begins this one.
	r.Router.AskNode(surveyor, q, r.m.Now().Add(surveyWait*5/2), func(a *routerpb.Answer) {
		if a == nil {
			r.surveyHere(brief, done)
			return
		}
		s, _ := r.sum(a) // The surveyor has seen to it that there is no doubt.
		done(s)
	})
}

// surveyor returns a node that holds the directory, and is not its busy leader if that can be helped.
func (r *Region) surveyor() (machine.Peer, bool) {
	if topology := r.Directory.Near(); topology != nil && len(topology.Members) > meshNodes {
		for _, i := range slices.Backward(topology.Directory) {
			if m := topology.Members[i]; !m.Down {
				return m.Peer, m.Name != r.m.Self().Name
			}
		}
	}
	return machine.Peer{}, false
}

// SurveyFor answers for the region as if it were one node.
func (r *Region) SurveyFor(q *routerpb.Survey, answer func(*routerpb.Answer)) {
	r.surveyHere(q.Brief, func(s *survey) {
		shards := slices.DeleteFunc(slices.Clone(s.listed), func(report *pb.ShardStatus) bool { return report == nil })
		answer(&routerpb.Answer{
			Shards: shards, Traffic: s.traffic, Alarms: s.alarms, ReplicasBehind: s.replicasBehind, Rescuing: s.rescuing, LeaseTerm: s.leaseTerm,
			Keeping: s.keeping, Summaries: s.summaries,
			Waits:   s.waits,
			BootIds: s.bootIDs,
		})
	})
}

// CatchingUp reports whether any shard of the region is catching up.
func (r *Region) CatchingUp(done func(bool)) {
	r.survey(true, func(s *survey) { done(slices.ContainsFunc(s.shards, (*pb.ShardStatus).GetCatchingUp)) })
}

// Leaders gives the report of each shard's leader, and nil for a shard that has none.
func (r *Region) Leaders(done func([]*pb.ShardStatus)) {
	r.surveyHere(false, func(s *survey) {
		leaders := slices.Clone(s.shards)
		for i, report := range leaders {
			if report.GetLeader() == "" {
				leaders[i] = nil
			}
		}
		done(leaders)
	})
}

func (r *Region) surveyHere(brief bool, done func(*survey)) {
	r.nextInFull = r.nextInFull || !brief
	r.next = append(r.next, done)
	if !r.running {
		r.runSurvey()
	}
}

func (r *Region) runSurvey() {
	callers, brief := r.next, !r.nextInFull && r.m.Now() >= r.inFullUntil
	r.running, r.next, r.nextInFull = len(callers) > 0, nil, false
	if !r.running {
		return
	}
	r.askAll(&routerpb.Question{Body: &routerpb.Question_Survey{Survey: &routerpb.Survey{Brief: brief}}}, false, func(answers []*routerpb.Answer) {
		if s, sure := r.sum(answers...); sure {
			for _, done := range callers {
				done(s)
			}
		} else {
			r.next, r.inFullUntil = append(callers, r.next...), r.m.Now().Add(inFullFor)
		}
		r.runSurvey()
	})
}

func (r *Region) sum(answers ...*routerpb.Answer) (_ *survey, sure bool) {
	s := &survey{shards: make([]*pb.ShardStatus, r.Shards)}
	for _, a := range answers {
		s.add(a)
	}
	return s, s.unfold()
}

func (s *survey) add(a *routerpb.Answer) {
	for _, report := range a.GetShards() {
		if int(report.Shard) < len(s.shards) {
			s.shards[report.Shard] = merge(s.shards[report.Shard], report)
		}
	}
	s.summaries = append(s.summaries, a.GetSummaries()...)
	s.abridged = s.abridged || a.GetAbridged()
	s.traffic = append(s.traffic, a.GetTraffic()...)
	s.waits = mergeWaits(s.waits, a.GetWaits())
	s.bootIDs = append(s.bootIDs, a.GetBootIds()...)
	if a != nil && len(a.BootIds) == 0 { // from a node of 0.3.0
		s.bootIDs = append(s.bootIDs, 0)
	}
	s.replicasBehind += a.GetReplicasBehind()
	s.rescuing = append(s.rescuing, a.GetRescuing()...)
	s.keeping = append(s.keeping, a.GetKeeping()...)
	s.leaseTerm = max(s.leaseTerm, a.GetLeaseTerm())
	for _, raised := range a.GetAlarms() {
		if !slices.Contains(s.alarms, raised) {
			s.alarms = append(s.alarms, raised)
		}
	}
}

// merge keeps the report of the later leader, with the lesser lag: what one replica has, the region has.
func merge(best, report *pb.ShardStatus) *pb.ShardStatus {
	if best == nil {
		return report
	}
	lag, requests := min(best.LagSeconds, report.LagSeconds), best.Requests+report.Requests
	if report.RaftTerm > best.RaftTerm || report.RaftTerm == best.RaftTerm && report.Leader != "" {
		best = report
	}
	best.LagSeconds, best.Requests = lag, requests
	return best
}

func (r *Region) keptFileAlarm(f replica.KeptFile) string {
	what, remedy := "the files of a replica with a damaged index", "Move that folder to a safe place"
	if f.Diverged {
		what = "the files of a replica that differed from the others"
	}
	worth := "They may have the only copy of writes that the ledger lacks"
	if f.OnlyEvidence {
		worth = "They have no write of their own, and serve only to find the cause"
	}
	if f.IsLog {
		what, remedy = "the commands of a damaged shard", "Copy that file to a safe place, and then truncate it"
	}
	return alarm.FilesKept.Sayf("%s has kept %s in %s. %s. %s, which ends this alarm; see docs/runbooks/damaged-data.md",
		r.m.Self().Name, what, f.Path, worth, remedy)
}
