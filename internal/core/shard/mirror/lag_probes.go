package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/rota"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

const (
	// lagProbesPeriod is how often a node asks for the lag probes of those that share its shards, and so how
	// much a shard's lag jumps by when its leader dies.
	lagProbesPeriod = 500 * time.Millisecond
	// A node with many replicas asks for some lagProbesAtOnce at each heartbeat, so that no answer holds up a loop.
	lagProbesAtOnce   = 160
	mostLagProbeParts = int(lagProbesPeriod / heartbeatPeriod)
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
	leader string     // as counted in Mirror.leaders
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
	k.followChorus()
	return k.received.lag(k.shard.ShardState().Inbox, now)
}

func (k *lagProbes) followChorus() {
	if k.stream != nil {
		k.stream.followChorus()
	}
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

func (mr *Mirror) noteLeader(k *lagProbes, leader string) {
	if k.leader != "" {
		mr.leaders[k.leader]--
	}
	if leader != "" {
		mr.leaders[leader]++
	}
	k.leader = leader
}

// askLagProbes runs at every heartbeat. A node with a replica that has no lag probe asks each time, since the only one may be
// with a leader that is about to die. While all is well only leaders are asked, since the others have theirs from those.
func (mr *Mirror) askLagProbes() {
	asked, stirred := mr.m.Now(), mr.rota.Stirred()
	parts := 1
	if mr.Level() >= release.Rolling {
		parts = min(len(mr.replicas)/lagProbesAtOnce+1, mostLagProbeParts)
	}
	lacking := slices.ContainsFunc(stirred, func(k *lagProbes) bool { return k.received.reached.at == 0 })
	if !lacking && asked.Sub(mr.lagProbesAsked) < lagProbesPeriod/time.Duration(parts)-heartbeatPeriod/2 {
		return
	}
	mr.lagProbesAsked = asked
	question := &mirrorpb.LagProbesQuestion{}
	if parts > 1 {
		mr.lagProbesPart = (mr.lagProbesPart + 1) % uint32(parts)
		question.Part, question.Parts = mr.lagProbesPart, uint32(parts)
	}
	well := mr.calm && !slices.ContainsFunc(stirred, func(k *lagProbes) bool { return k.leader == "" || k.lag(asked) > 2*lagProbesPeriod })
	for _, node := range mr.sharing().near {
		if node.Peer != mr.m.Self().Peer && (!well || mr.leaders[node.Name] > 0) {
			mr.near.Ask(node.Peer, question, asked.Add(lagProbesPeriod), func(a *mirrorpb.LagProbesAnswer) { mr.takeLagProbes(a, asked) })
		}
	}
}

func (mr *Mirror) showLagProbes(_ machine.Sender, q *mirrorpb.LagProbesQuestion, answer func(*mirrorpb.LagProbesAnswer)) {
	replicas := mr.rota.All()
	if part, parts := int(q.Part), int(q.Parts); part < parts {
		replicas = replicas[len(replicas)*part/parts : len(replicas)*(part+1)/parts]
	}
	a := &mirrorpb.LagProbesAnswer{Clock: int64(mr.m.Now()), Shards: make([]*mirrorpb.ShardLagProbes, 0, len(replicas))}
	for _, k := range replicas {
		k.followChorus()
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
