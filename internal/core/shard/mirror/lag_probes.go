package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/rota"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// lagProbesPeriod is how often a node asks for the lag probes of those that share its shards, and so how
	// much a shard's lag jumps by when its leader dies.
	lagProbesPeriod = 500 * time.Millisecond
	// rollCallLead is how long before each heartbeat a leader calls the roll, so that the heartbeat's lag probe is fresh.
	rollCallLead = 5 * time.Millisecond
)

// lagProbes is what one replica of a shard knows of lag, in both directions. Lag probes are made by leaders, and
// kept by every replica of both regions, so that they outlive a leader and even a region.
type lagProbes struct {
	claimant
	words heardWords

	shard *shard.Shard
	// stream is nil unless the replica leads.
	stream *stream
	seat   *rota.Seat // see rest.go
	counts roomCounts
	// opened is when the replica was opened or, if later, when it saw its shard restart around it. incarnation is the last that it saw.
	opened      machine.Instant
	incarnation uint64
	// intactSince is when the replica was opened or, if later, when its shard may last have lost entries. history is
	// the last that it saw.
	intactSince machine.Instant
	history     uint64
	// wentOn says that the shard did not wait to be confirmed when the replica last saw it.
	wentOn bool
	// received is of the peer shard's log. delivered is of the outbox, for a peer shard that comes back knowing nothing.
	received, delivered trail
	// returning is set by an outage of this region, and lasts until lag is normal again (catchup.go).
	returning bool
	// outrun is set when the link brings too little for the replica to catch up, and lasts until it has (outrun.go).
	outrun bool
	// lastBehind is the last heartbeat at which its lag was not normal, or zero.
	lastBehind machine.Instant
	// inboxEnd is as of the last heartbeat.
	inboxEnd uint64
	// drainBegan is since when lag has been long though the other region answers, or zero.
	drainBegan machine.Instant
	// seeder is the shard state of the last peer shard that greeted this node and could send a snapshot, and seederHeard is when.
	seeder      *ownership.ShardState
	seederHeard machine.Instant
	// seedLackedRoom says that this node's disk has been full since the shard began to need its re-seed.
	seedLackedRoom bool
	// peerStuckHeard is when a replica of the peer shard last said that none of them can go on, or zero.
	peerStuckHeard machine.Instant
	// peerRescuingUntil is how long a replica of the peer shard is taken to have writes to file. See rescuing.go.
	peerRescuingUntil machine.Instant
	// greeter is the remote node that last greeted this one for the shard.
	greeter string
}

func (k *lagProbes) receive(m lagProbe) { k.received.add(m, k.shard.ShardState().Inbox) }

func (k *lagProbes) lag(now machine.Instant) time.Duration {
	return k.received.lag(k.shard.ShardState().Inbox, now)
}

// hearLagProbe takes one from the peer shard, if that speaks for all of its region. While former machines of that
// region may still have a lease, they can acknowledge writes which the peer shard's log will never have.
func (s *stream) hearLagProbe(m lagProbe) {
	if s.peerSpeaksAlone() {
		s.lagProbes.receive(m)
	}
}

// peerSpeaksAlone reports whether no founding of the other region can hold a lease but the peer shard's.
func (s *stream) peerSpeaksAlone() bool { return s.mirror.lease.PredecessorsExpired(s.peerFounding) }

// probeOutbox makes a lag probe like those that the peer shard makes of this stream's heartbeats.
//
// A lag probe is dated when its maker last knew that it led, and not now. A leader that has been replaced
// believes for a moment that it leads, and would pass the log's old end off as news.
func (s *stream) probeOutbox() {
	if outbox := s.shard.ShardState().Outbox; s.flowing() {
		s.lagProbes.delivered.add(lagProbeOf(outbox, s.shard.LedAt()), &ownership.Log{Spans: outbox.Spans, End: s.delivered})
	}
}

// askLagProbes runs at every heartbeat. A node with a replica that has no lag probe asks each time, since the only one may be
// with a leader that is about to die.
func (mr *Mirror) askLagProbes() {
	asked, lacking := mr.m.Now(), false
	for _, k := range mr.rota.Stirred() {
		lacking = lacking || k.received.reached.at == 0
	}
	if !lacking && asked.Sub(mr.lagProbesAsked) < lagProbesPeriod {
		return
	}
	shards, _ := mr.placed()
	mr.lagProbesAsked = asked
	for _, address := range sharers(mr.geography.Near(), shards) {
		if address != mr.m.Self().Peer {
			mr.near.Ask(address, &mirrorpb.LagProbesQuestion{}, asked.Add(lagProbesPeriod), func(a *mirrorpb.LagProbesAnswer) { mr.takeLagProbes(a, asked) })
		}
	}
}

func (mr *Mirror) showLagProbes(_ machine.Sender, _ *mirrorpb.LagProbesQuestion, answer func(*mirrorpb.LagProbesAnswer)) {
	a := &mirrorpb.LagProbesAnswer{Clock: int64(mr.m.Now())}
	for _, k := range mr.rota.All() {
		a.Shards = append(a.Shards, &mirrorpb.ShardLagProbes{
			Shard: k.shard.ID, Received: k.received.reached.encode(), Delivered: k.delivered.reached.encode(), Outrun: k.outrun,
		})
	}
	answer(a)
}

func (mr *Mirror) takeLagProbes(a *mirrorpb.LagProbesAnswer, asked machine.Instant) {
	sent := dating{theirs: machine.Instant(a.GetClock()), ours: asked}
	for _, theirs := range a.GetShards() {
		if k := mr.replicas[theirs.Shard]; k != nil {
			k.receive(sent.decode(theirs.Received))
			k.outrun = k.outrun || theirs.Outrun && k.latelyBehind(asked)
			if m := sent.decode(theirs.Delivered); m.newerThan(k.delivered.reached) {
				k.delivered.reached = m
			}
		}
	}
}
