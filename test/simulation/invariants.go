package simulation

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// This file checks what no client could see, because it needs the true time or a look inside a node.

const watchEvery = 100 * time.Millisecond

// fences is what the watch has seen of takeovers.
type fences struct {
	// oldLeaseExpired is when each takeover was first seen to be in effect.
	oldLeaseExpired map[takeover]time.Duration
	// latest is each region's highest such term.
	latest map[pb.Region]uint64
	// tookOver is every takeover of each region's, in the order in which they were seen to be in effect, even those since lost.
	tookOver map[pb.Region][]leaseExpiry
	// firstHand is the writes that were acknowledged by the very node that checked the lease.
	firstHand []acknowledgement
	// entered is when some replica was first seen in each term of a shard.
	entered map[shardTerm]time.Duration
}

// acknowledgement is a write's answer, with the term that the answering replica was in.
type acknowledgement struct {
	*history.Call
	under shardTerm
}

// shardTerm is a whole term, with its round, of one region's half of a shard.
type shardTerm struct {
	region pb.Region
	shard  uint32
	term   ownership.Term
}

// terms yields the term of each of a node's replicas.
func (p *process) terms(yield func(shardTerm) bool) {
	p.core.Replicas(func(s *shard.Shard) bool {
		return yield(shardTerm{p.region(), s.ID, ownership.Term(s.ShardState().GetTerm())})
	})
}

func (r *run) noteFirstHand(p *process, call *history.Call) {
	ack := acknowledgement{Call: call}
	for t := range p.terms {
		if t.shard == pb.ShardOf(call.Request.GetCommit().GetTenant(), r.shards) {
			ack.under = t
		}
	}
	r.firstHand = append(r.firstHand, ack)
}

type takeover struct {
	from pb.Region
	term uint64
}

// leaseExpiry is a takeover as it was when it was first seen to be in effect.
type leaseExpiry struct {
	at               time.Duration
	term, epochBumps uint64
}

// watch checks, again and again, that no node holds a lease that the other region has waited out.
func (r *run) watch() {
	r.world.After(watchEvery, r.watch)
	r.checkRevocations()
	r.checkDivergence()
	if len(r.leaders(pb.East)) > 1 || len(r.leaders(pb.West)) > 1 {
		r.mixed += watchEvery
	}
	isSurvivor := map[pb.Region]bool{}
	for _, p := range r.processes {
		if p.core == nil || p.machine.Failure != nil {
			continue
		}
		for t := range p.terms {
			r.entered[t] = cmp.Or(r.entered[t], r.world.Now())
		}
		r.noteAbandonedLogs(p)
		v, other := p.core.Vitals(), p.region().Other()
		r.noteReplicas(p, v.Replicas)
		if v.Standing.Deposed == other {
			p.sinceRest.ruled = true
			r.history.SurvivorAt[p.region()] = append(r.history.SurvivorAt[p.region()], r.world.Now())
		}
		if t := (takeover{other, v.Standing.Term}); v.Standing.OldLeaseExpired && r.oldLeaseExpired[t] == 0 {
			r.oldLeaseExpired[t], r.latest[p.region()] = r.world.Now(), max(r.latest[p.region()], t.term)
			r.tookOver[p.region()] = append(r.tookOver[p.region()], leaseExpiry{at: r.world.Now(), term: t.term, epochBumps: v.Standing.EpochBumps})
		}
		for _, t := range r.tookOver[other] {
			// A takeover that was lost with its disks is made up for by an epoch bump, which raises the epochs.
			madeUpFor := r.mayHaveForgotten(other) && v.Standing.EpochBumps > t.epochBumps
			if v.HoldsLease && v.Standing.Term < t.term && !madeUpFor && !r.excused(r.world.Now()) && len(r.errs) == 0 {
				r.failf("%s holds a lease in term %d, though %s has taken over in term %d", p.label, v.Standing.Term, other.Name(), t.term)
			}
		}
		isSurvivor[p.region()] = isSurvivor[p.region()] || v.HoldsLease && v.Standing.OldLeaseExpired
	}
	if isSurvivor[pb.East] && isSurvivor[pb.West] && !r.excused(r.world.Now()) && len(r.errs) == 0 {
		r.failf("each region holds a lease as the other's survivor")
	}
}

func (r *run) noteAbandonedLogs(p *process) {
	for s := range p.core.Replicas {
		if state := s.State(); state != nil && state.DeliveredBeforeAbandoning != nil {
			r.history.AbandonedUntil[pb.LogName(p.region(), s.ID)] = r.world.Now()
		}
	}
}

// excused reports whether one writer is not promised at that time, because an operator's word was false.
func (r *run) excused(at time.Duration) bool {
	return slices.ContainsFunc(r.history.Faults, func(f *history.Fault) bool {
		return f.Kind == history.FalseWord && f.Start <= at && (f.End == 0 || at <= f.End || slices.Contains(r.lasting, f))
	})
}

// forgetTakeovers runs when a region loses its disks. It may use their terms again, later.
func (f *fences) forgetTakeovers(region pb.Region) {
	maps.DeleteFunc(f.oldLeaseExpired, func(t takeover, _ time.Duration) bool { return t.from == region.Other() })
}

// checkFences checks that no stranded write was acknowledged once its takeover was in effect. An answer
// that another node passed on may have been on its way for any time, so those prove nothing.
func (r *run) checkFences() {
	strandedIn := map[string]uint64{}
	for _, call := range r.history.Calls {
		for _, item := range call.Response.GetListStranded().GetItems() {
			strandedIn[item.Token] = item.Term
		}
	}
	for _, ack := range r.firstHand {
		call := ack.Call
		t := takeover{originOf(call), strandedIn[call.Response.GetCommit().GetToken()]}
		if oldLeaseExpired := r.oldLeaseExpired[t]; oldLeaseExpired != 0 && call.End > oldLeaseExpired && !r.excused(call.End) && !r.byLaterRival(ack, oldLeaseExpired) && !r.byLaterRound(ack, t) {
			r.failf("a write was acknowledged after the takeover that stranded it, which took effect at %v: %v", oldLeaseExpired, call)
		}
	}
}

// originOf returns the region that made an acknowledged write. The other may have answered a repeat of it.
func originOf(call *history.Call) pb.Region {
	at, _ := ownership.ParseToken(call.Request.GetCommit().GetTenant(), call.Response.GetCommit().GetToken())
	return cmp.Or(at.Origin, call.Region)
}

// byLaterRound reports whether a write that the ledger lists under a takeover's term was stranded not by that
// takeover, but by a round of it that began after the answer. The ledger shows only the number that they share:
//
//  1. East takes over in term 4. West rejoins, is reinstated, and rightly acknowledges a write.
//  2. West loses its disks, so East's shard takes over alone, in round 4.1.
//  3. West comes back on older disks, and the write is salvaged from them.
//
// The write must have been first sent after its shard had rejoined, or it could repeat one that was stranded before.
// A rival's term of the same number is no sign of a rejoin, and a round explains no item that the ledger had before it began.
func (r *run) byLaterRound(ack acknowledgement, t takeover) bool {
	under, rejoined := ack.under, r.entered[ack.under]
	if under.term.Number() != t.term || under.term.Founder() != t.from.Other() || rejoined == 0 || r.firstSent(ack.Call) < rejoined {
		return false
	}
	later := false
	for next, seen := range r.entered {
		if next.shard == under.shard && next.term > under.term && next.term.Number() == t.term {
			if seen-watchEvery <= ack.End {
				return false
			}
			later = later || next.term.Round() > 0 && next.term.Survivor() == t.from.Other() && !r.listedBefore(ack.Call, seen-watchEvery)
		}
	}
	return later
}

// listedBefore reports whether some ledger was seen to have an acknowledged write before that time.
func (r *run) listedBefore(call *history.Call, at time.Duration) bool {
	same := func(item *pb.StrandedWrite) bool { return item.Token == call.Response.GetCommit().GetToken() }
	return slices.ContainsFunc(r.history.Calls, func(list *history.Call) bool {
		return list.End < at && slices.ContainsFunc(list.Response.GetListStranded().GetItems(), same)
	})
}

// firstSent returns when a write was first sent with its idempotency key.
func (r *run) firstSent(call *history.Call) time.Duration {
	first, write := call.Start, call.Request.GetCommit()
	for _, other := range r.history.Calls {
		if w := other.Request.GetCommit(); write.GetIdempotencyKey() != "" && w.GetIdempotencyKey() == write.GetIdempotencyKey() && w.Tenant == write.Tenant {
			first = min(first, other.Start)
		}
	}
	return first
}

// byLaterRival reports whether the region that answered a call had itself taken over since the other last did, and
// so was the only writer. It can still lose to an earlier takeover, but only with its disks, if those were old, or to
// a shard that has abandoned its log.
func (r *run) byLaterRival(ack acknowledgement, since time.Duration) bool {
	call := ack.Call
	for _, t := range r.tookOver[call.Region.Other()] {
		if t.at < call.End {
			since = max(since, t.at)
		}
	}
	later := slices.ContainsFunc(r.tookOver[call.Region], func(t leaseExpiry) bool { return since < t.at && t.at <= call.End+watchEvery })
	lostAt := r.truth.disksLost[call.Region]
	peerAbandonedLog := r.history.AbandonedUntil[pb.LogName(call.Region.Other(), ack.under.shard)] > since
	return later && (lostAt >= call.End || (lostAt > since || peerAbandonedLog) && r.gaveWayAfter(ack))
}

// gaveWayAfter reports whether a shard answered under its own takeover, and only afterwards surrendered. Old disks do so
// to a peer shard that has trimmed what they lack. A write that continues a stranded branch is filed under that one's term.
func (r *run) gaveWayAfter(ack acknowledgement) bool {
	term, peer := ack.under.term, ack.Region.Other()
	round := shardTerm{peer, ack.under.shard, term.NextRound(peer)}
	return term.Survivor() == ack.Region && r.entered[round]-watchEvery > ack.End
}

// checkReplicas checks that all copies come to hold the same records and logs. A node answers these
// reads from its own copy, if it has one.
func (r *run) checkReplicas() {
	tenants, err := r.clients.tenants(pb.East)
	if err != nil {
		r.failf("listing the tenants: %w", err)
	}
	var reads []*pb.Request
	for _, tenant := range tenants {
		reads = append(reads, &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{Tenant: tenant.Name}}})
	}
	for shard := range uint32(r.shards) {
		for _, origin := range regions {
			log := &pb.ReadLogRequest{Origin: origin, Shard: shard, Limit: limits.PageItems}
			reads = append(reads, &pb.Request{Body: &pb.Request_ReadLog{ReadLog: log}})
		}
	}
	for _, region := range regions {
		for _, read := range reads {
			r.await("the agreement of all replicas", func() error { return r.agree(r.running(region), read) })
		}
	}
}

func (r *run) agree(nodes []*process, read *pb.Request) error {
	first := r.clients.askNode(nodes[0], read)
	for _, p := range nodes[1:] {
		if call := r.clients.askNode(p, read); !call.OK() || !proto.Equal(call.Response, first.Response) {
			return fmt.Errorf("%v, but %v", first, call)
		}
	}
	return nil
}

// tapped is a machine that tells the run what its process receives.
type tapped struct {
	machine.Machine
	r   *run
	p   *process
	log *slog.Logger
}

func (t tapped) Log() *slog.Logger { return t.log }

func (t tapped) Handle(topic machine.Topic, receive func(machine.Sender, []byte)) {
	t.Machine.Handle(topic, func(from machine.Sender, body []byte) {
		if from.Site == machine.Site(t.p.region().Other()) {
			t.r.truth.heard[t.p.region()] = t.r.world.Now()
		}
		if t.p.hasMetDamage() { // It may have caught up by the next watch.
			t.r.noteOverlaps(t.p.region())
		}
		t.p.relaying = topic == machine.TopicCall || topic == machine.TopicRemoteWrite
		receive(from, body)
		t.p.relaying = false
	})
}

// checkLoopDoesNotWait fails the run if a node that has started uses its disk on the loop. Any such operation may take
// seconds on a real machine, and the node's heartbeats and leases would wait as long.
func (r *run) checkLoopDoesNotWait(p *process, op errorfs.Op) {
	if p.core != nil && p.machine.OnLoop() && !p.machine.Dead() {
		r.failf("%s's loop waited for %s:\n%s", p.name, op.Path, debug.Stack())
	}
}
