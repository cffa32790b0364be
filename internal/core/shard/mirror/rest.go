package mirror

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/selfcheck"
)

// On a node with many shards, one that has nothing on its way in either direction rests (package rota). It looks around
// only once in limits.Rest, and its beat is left out of the node's envelopes.
//
// Its peer shard must still hear it, and learn that it has written nothing. So a stream that comes to rest gives its last
// beat a number. From then on the node's heartbeats list that number, with a fresh date, and the receiver takes that
// for the same beat again. A number that it does not know says nothing, so the stream falls silent and is greeted.
//
// The one rule that an answer depends on is this: whatever changes a beat stirs its stream first, which ends the number.

const (
	restBeats = int(limits.Rest / heartbeatPeriod)
	// restingBeatsEvery keeps a resting stream from seeming silent. It is what resting adds to an idle shard's lag.
	restingBeatsEvery = beatSlack - heartbeatPeriod
	// restBits is how much of an entry of Envelope.Resting is the number. The rest is the shard.
	restBits = 48
)

// rest is a stream's part in that.
type rest struct {
	// resting is the number of its last beat, or zero if it does not rest. restingBeat is that beat, once it is sent.
	resting     uint64
	restingBeat *mirrorpb.Beat
	// peerRestingBeat is the last beat that the peer shard has numbered, or nil.
	peerRestingBeat *mirrorpb.Beat
	// hasTakenIt says that this stream has heard that beat since it came to rest itself, with nothing to do about it.
	hasTakenIt bool
}

// stir has the replica looked at in the next heartbeat.
func (k *lagProbes) stir() {
	k.seat.Stir()
	if s := k.stream; s != nil && s.resting != 0 {
		s.rest = rest{peerRestingBeat: s.peerRestingBeat}
		s.fedAt = s.m.Now()
	}
}

// unsettle keeps it from resting for a while.
func (k *lagProbes) unsettle() {
	k.stir()
	k.seat.Unsettle(restBeats)
}

// beginBeat returns the replicas that are to be looked at in this heartbeat.
func (mr *Mirror) beginBeat(standing lease.Standing) []*lagProbes {
	if proto.Equal(standing.Recovery, mr.standing.Recovery) {
		mr.standing.Recovery = standing.Recovery
	}
	if standing != mr.standing {
		mr.standing = standing
		mr.rota.StirAll()
	}
	calm := standing.LinkUp && !standing.Deposed.Valid() && mr.lease.Holds(standing.Term) && !mr.account.short
	mr.rota.Beat(calm && mr.Level() >= release.Rolling)
	return mr.rota.Due()
}

// reviewRest ends a heartbeat's visit to a replica.
func (k *lagProbes) reviewRest(mr *Mirror, now machine.Instant) {
	s := k.stream
	switch {
	case mr.rota.Rests() && !(k.atEase(now) && (s == nil || s.atEase())):
		k.stir()
	case s == nil:
	case !k.seat.WillRest():
		s.rest = rest{peerRestingBeat: s.peerRestingBeat}
	case s.resting == 0:
		mr.lastRest++
		s.resting = mr.lastRest%(1<<restBits-1) + 1
	}
}

func (k *lagProbes) atEase(now machine.Instant) bool {
	a := k.shard.ShardState()
	sound := k.shard.Status().Ready && a.Writable() && a.Phase == ownership.Phase_PHASE_SOUND && !a.ForkOpen()
	return sound && !k.catchingUp() && !k.restarted && k.drainBegan == 0 && k.lag(now) < normalLag && !k.latelyBehind(now)
}

// atEase reports whether all that the stream has sent and been sent is acknowledged, and it waits for nothing.
func (s *stream) atEase() bool {
	if !s.flowing() {
		return false
	}
	a := s.shard.ShardState()
	linked := s.heardWithin(silentAfter) && s.granted() && s.ledAt() != 0 && s.gap == nil
	sent := s.delivered == a.Outbox.End && len(s.waiters) == 0 && s.counted.writes.Len() == 0 && !s.queued() && !s.peerStarved
	taken := s.missing() == 0 && s.acknowledged == a.Inbox.End && s.proposals == 0 && !s.holding()
	works := s.tending || s.reconciling || s.recording || s.reseeding || s.restoring || s.mergingLosses ||
		s.histories.unfinished || s.leftOutSince != 0 || len(s.shard.State().Purges) > 0 || s.shard.State().IndexFrom != nil ||
		s.sweep.busy() || !s.lossesShared() || !s.recoveryShared()
	alarms := s.starved() || s.shard.State().MayHaveStandIns || s.shard.RefusesKeys() || a.NeedsEpochBump || a.OutOfEpochs()
	return linked && sent && taken && !works && !alarms
}

// tellResting adds the peer's resting streams to a heartbeat.
func (p *peer) tellResting(e *mirrorpb.Envelope, now machine.Instant) {
	for _, s := range p.streams {
		if s.resting == 0 {
			continue
		}
		ledAt := int64(s.ledAt())
		switch {
		case now.Sub(s.heard) >= silentAfter || !s.granted() || ledAt == 0:
			s.lagProbes.stir()
		case s.restingBeat == nil:
			s.restingBeat = s.beat()
			s.restingBeat.Rest = s.resting
			e.Beats = append(e.Beats, s.restingBeat)
		default:
			s.checkRestingBeat()
			e.Resting = append(e.Resting, uint64(s.shard.ID)<<restBits|s.resting)
			if e.RestingLedAt == 0 || ledAt < e.RestingLedAt {
				e.RestingLedAt = ledAt
			}
		}
	}
}

func (s *stream) checkRestingBeat() {
	if !selfcheck.On() {
		return
	}
	b, told := s.beat(), s.restingBeat
	b.Rest, b.LedAt, b.Starved = told.Rest, told.LedAt, told.Starved
	if !proto.Equal(b, told) {
		panic(fmt.Sprintf("an invariant is violated: a stream came to rest with the beat %v, and would now send %v", told, b))
	}
}

// hearResting takes the beats that an envelope repeats.
func (p *peer) hearResting(e *mirrorpb.Envelope, sent dating, echo machine.Instant) {
	mr := p.mirror
	now, probedAt := mr.m.Now(), sent.decode(&mirrorpb.LagProbe{At: e.RestingLedAt}).at
	for _, entry := range e.Resting {
		s := mr.stream(uint32(entry >> restBits))
		if s == nil || s.peer != p || s.peerRestingBeat.GetRest() != entry%(1<<restBits) || s.peerRestingBeat == nil {
			continue
		}
		b := s.peerRestingBeat
		b.LedAt = e.RestingLedAt
		if s.hasTakenIt {
			s.hearAgain(b, now, probedAt, echo)
		} else {
			s.hearBeat(b, sent)
			s.hearEcho(echo)
		}
	}
}

// hearAgain does all that hearBeat would, for a beat that has changed nothing before.
func (s *stream) hearAgain(b *mirrorpb.Beat, now, probedAt, echo machine.Instant) {
	s.heard, s.peerLedAt = now, probedAt
	s.hearLagProbe(lagProbe{b.OutboxIncarnation, b.OutboxEnd, probedAt})
	if echo > s.roundTrip.began {
		s.roundTrip = roundTrip{began: echo, ended: now}
	}
}

// noteBeat comes before a beat is acted on. One that tells a resting stream anything stirs it.
func (s *stream) noteBeat(b *mirrorpb.Beat) {
	if b.Rest != 0 {
		s.peerRestingBeat = b
	}
	if s.resting == 0 {
		return
	}
	a := s.shard.ShardState()
	same := b.Term == a.Term && b.Open && b.OutboxEnd == a.Inbox.End && b.InboxEnd == a.Outbox.End &&
		b.InboxKey == s.peerShardInboxKey && a.Outbox.Has(b.InboxIncarnation, b.InboxEnd)
	if !same || len(b.Batches) > 0 || b.Gap != nil || b.Starved || b.Holding || b.Queued {
		s.lagProbes.stir()
		return
	}
	s.hasTakenIt = b == s.peerRestingBeat
}
