package lease

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// pagePrefix and a shard's number name its page among the directory's documents.
	pagePrefix = "lease/histories/"
	// mostPageSwaps leaves the directory room for its other changes. A claim that is over it is made again a beat later.
	mostPageSwaps = 512
)

// grantor is the part of a leadership that keeps the shards' pages (histories.go), and grants their present histories.
// A grant costs no commit and no quorum read of its own: it counts from the read that the leader makes at every beat.
type grantor struct {
	l     *leadership
	pages map[uint32]*page
	// readAt is when the latest quorum read that has succeeded was begun.
	readAt machine.Instant
	swaps  int
	// changed has the shards whose nodes are yet to be told that their pages have changed.
	changed map[uint32]bool
	// formingUntil is a little after a node last told of a shard that may be about to replace its history.
	formingUntil machine.Instant
	// dates is by the document's name.
	dates map[string]storedDates

	pageChanges uint64
	// named is the name of edition. See renewal.go.
	edition edition
	named   uint64
}

// page is a shard's Histories. Only the leader changes one, so it is read once in a leadership.
type page struct {
	*leasepb.Histories
	version  uint64
	swapping bool
	// retiring says that the swap replaces the present history, which is therefore granted no more.
	retiring bool
	// outstanding is when every grant so far is surely over.
	outstanding machine.Instant
	// ledAt is when the present history's leader was last heard, or else when this leadership began.
	ledAt machine.Instant
}

func newGrantor(l *leadership) *grantor {
	return &grantor{l: l, pages: map[uint32]*page{}, changed: map[uint32]bool{}, dates: map[string]storedDates{}}
}

func pageName(shard uint32) string { return pagePrefix + strconv.Itoa(int(shard)) }

func (g *grantor) page(shard uint32) *page {
	p := g.pages[shard]
	if p == nil {
		p = &page{outstanding: g.earlierGrantsEnd(), ledAt: g.l.keeper.began}
		g.pages[shard] = p
		g.load(shard, p)
	}
	return p
}

func (g *grantor) load(shard uint32, p *page) {
	value, version := g.l.s.directory.Document(pageName(shard))
	if version == 0 {
		return
	}
	p.Histories, p.version = &leasepb.Histories{}, version
	if err := p.UnmarshalVT(value); err != nil {
		g.l.s.m.Fail(fmt.Errorf("the directory's record of shard %d is damaged: %w", shard, err))
	}
}

// earlierGrantsEnd returns when those of earlier leaders are surely over. Each counts from before this one was elected.
func (g *grantor) earlierGrantsEnd() machine.Instant { return g.l.keeper.began.Add(Longest.WaitOut()) }

// mayGrant reports whether the directory gives any time. One that has begun a history first waits out its predecessor's
// grants, unless it is confirmed sooner: that shows the predecessor's lease to be over, and no write is made without it.
func (g *grantor) mayGrant(now machine.Instant) bool {
	k := g.l.keeper
	if k.waiting() {
		return !k.retired && now >= g.earlierGrantsEnd()
	}
	return k.mayGrantShards(now)
}

func (g *grantor) allowance() *leasepb.Allowance {
	term := g.l.keeper.leaseRecord.GetFailoverTerm()
	return &leasepb.Allowance{Term: term.GetTerm(), EpochBumps: term.GetEpochBumps()}
}

// answer acts on a node's claims, and returns its grants.
func (g *grantor) answer(name, address string, asked *leasepb.Stamp, ask *leasepb.GrantAsk) *leasepb.Grants {
	s, k, now := g.l.s, g.l.keeper, g.l.s.m.Now()
	grants := &leasepb.Grants{Directory: k.incarnation, Confirmed: !k.waiting(), Allowance: g.allowance()}
	grants.MayBeRetired = k.witnessAddress() != "" && k.witnessAnswered == 0
	grants.VouchedAt = g.dateOf(vouchDatesName, asked).GetInstant()
	grants.Decision = g.dateOf(decisionDatesName, asked)
	grants.DisksVouch = g.dateOf(disksVouchDatesName, asked)
	if g.readAt != 0 && g.mayGrant(now) {
		until := g.readAt.Add(s.config.Length.lasts())
		grants.Remaining = int64(max(until.Sub(now), 0))
		grants.Leased = int64(max(min(until, k.share.earned).Sub(now), 0))
	}
	placed := sync.OnceValue(func() []uint32 { return s.directory.ShardsOn(name, address) })
	for _, claim := range ask.GetClaims() {
		if g.hear(now, claim, func() bool { return slices.Contains(placed(), claim.GetShard()) }) {
			grants.Ended = append(grants.Ended, claim)
		}
	}
	for _, shard := range ask.GetForming() {
		if g.page(shard).GetDirectory() == k.incarnation {
			g.formingUntil = now.Add(s.config.Length.overdue())
		}
	}
	grants.Edition = g.editionName()
	if grants.Edition != 0 && grants.Edition == ask.GetEdition() {
		grants.Renews = true
		return grants
	}
	for _, shard := range ask.GetShards() {
		p := g.page(shard)
		grants.Shards = append(grants.Shards, &leasepb.Grant{
			Shard:     shard,
			Present:   p.GetPresent(),
			Withheld:  p.GetDirectory() != k.incarnation || p.GetPredecessorLingers() || p.retiring,
			Served:    p.GetServed(),
			Displaces: p.GetDisplaces(),

			VouchSpent: p.GetSpentVouches() >= k.leaseRecord.GetVouches(),
		})
	}
	return grants
}

// hear acts on a claim, and reports whether its shard is to begin a history.
//
// Safety does not rest on where the shard is placed. That only keeps machines which it has left from stopping it.
func (g *grantor) hear(now machine.Instant, claim *leasepb.Claim, placed func() bool) (ended bool) {
	p, directory := g.page(claim.GetShard()), g.l.keeper.incarnation
	verdict := judge(p.Histories, claim, directory, g.isCurrent(p))
	displacesNobody := claim.GetKind() == leasepb.Claim_NEW && p.GetDirectory() != directory
	switch {
	case verdict == upheld:
		p.ledAt = now
		g.update(now, claim, p)
	case p.swapping || claim.GetSeenDirectory() != directory || claim.GetSeenPresent() != p.GetPresent():
	case !displacesNobody && !placed():
	case verdict == admitted:
		g.replace(now, claim, p)
	default:
		return verdict == doubted || now.Sub(p.ledAt) >= Longest.Silence()
	}
	return false
}

// isCurrent reports whether a page that this incarnation did not write is known not to be old. Either no disk is ever
// restored, or the release which stored the directory had no pages.
func (g *grantor) isCurrent(p *page) bool {
	d := g.l.s.directory
	return d.PredatesGrants() || d.PresumedWholeSince(p.GetDirectory())
}

// update notes that the present history is confirmed or has served, and that its predecessor is waited out. A later
// leader would otherwise have to wait again.
func (g *grantor) update(now machine.Instant, claim *leasepb.Claim, p *page) {
	lingers := p.GetPredecessorLingers() && now < p.outstanding
	served := p.GetServed() || claim.GetServed()
	confirmed := p.GetProcesses() != 0 && claim.GetKind() != leasepb.Claim_NEW
	if lingers != p.GetPredecessorLingers() || served != p.GetServed() || confirmed {
		next := p.CloneVT()
		if confirmed {
			next.Processes = 0
		}
		next.PredecessorLingers, next.Served = lingers, served
		g.swap(claim.GetShard(), p, next)
	}
}

func (g *grantor) replace(now machine.Instant, claim *leasepb.Claim, p *page) {
	k := g.l.keeper
	next := admit(p.Histories, claim.GetHistory(), k.incarnation)
	next.Served = next.Served || claim.GetServed() || servedBeforeGrants(k.leaseRecord, claim.GetShard())
	next.SpentVouches = spentVouches(p.Histories, claim, k.incarnation, k.leaseRecord.GetVouches())
	next.Processes = claim.GetProcesses()
	if !p.GetPredecessorLingers() {
		p.outstanding = max(p.outstanding, now.Add(k.config.Length.WaitOut()))
	}
	g.swap(claim.GetShard(), p, next)
}

// servedBeforeGrants reads the note that disk format 16 has in place of a page.
func servedBeforeGrants(record *leasepb.LeaseRecord, shard uint32) bool {
	bits := record.GetServedShards()
	return int(shard/8) < len(bits) && bits[shard/8]&(1<<(shard%8)) != 0
}

func (g *grantor) swap(shard uint32, p *page, next *leasepb.Histories) {
	if p.swapping || g.swaps >= mostPageSwaps {
		return
	}
	s := g.l.s
	g.swaps++
	g.pageChanges++
	p.swapping, p.retiring = true, next.GetPresent() != p.GetPresent()
	s.directory.Swap(pageName(shard), p.version, codec.Encode(next), func(err error) {
		if s.leadership() != g.l {
			return
		}
		g.swaps--
		g.pageChanges++
		p.swapping, p.retiring = false, false
		g.load(shard, p)
		if err != nil {
			return
		}
		if len(g.changed) == 0 {
			s.m.Soon(g.nudge)
		}
		g.changed[shard] = true
	})
}

// nudge has the nodes of the shards whose pages have changed ask at once.
func (g *grantor) nudge() {
	s, members := g.l.s, map[int]bool{}
	near := s.directory.Near()
	for shard := range g.changed {
		if near != nil && int(shard) < len(near.Shards) {
			for _, member := range near.Shards[shard] {
				members[member] = true
			}
		}
	}
	clear(g.changed)
	s.AskForGrants()
	e := &leasepb.Envelope{Body: &leasepb.Envelope_Nudge{Nudge: s.stamp(s.m.Now())}}
	for _, member := range slices.Sorted(maps.Keys(members)) {
		if peer := near.Members[member].Peer; peer != s.m.Self().Peer {
			s.send(peer, e)
		}
	}
}
