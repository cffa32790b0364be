package mirror

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/selfcheck"
)

// On a node with many shards, one that has nothing on its way in either direction rests (package rota). It looks around
// only once in longestRest, and its beat is left out of the node's envelopes.
//
// Its peer shard must still hear it, and learn that it has written nothing. So a stream that comes to rest gives its last
// beat a number. From then on the node's heartbeats list that number, with a fresh date, and the receiver takes that
// for the same beat again (chorus.go). A number that it does not know says nothing, so the stream falls silent and is greeted.
//
// The one rule that an answer depends on is this: whatever changes a beat stirs its stream first, which ends the number.

const (
	// longestRest can be longer than a replica's, since no proof waits for a stream's turn.
	longestRest = 3 * limits.Rest
	// restBeats is how long a stream that is unsettled does not rest.
	restBeats = int(limits.Rest / heartbeatPeriod)
	// restBits is how much of an entry of Envelope.Resting is the number. The rest is the shard.
	restBits = 48
)

// rest is a stream's part in that.
type rest struct {
	// resting is the number of its last beat, or zero if it does not rest. restingBeat is that beat, once it is sent.
	resting     uint64
	restingBeat *mirrorpb.Beat
}

// listing is all that a heartbeat needs of one of a peer's streams, so that it need not visit those that rest.
type listing struct {
	rests bool
	// inChorus says that the stream hears its peer shard whenever the chorus is heard.
	inChorus bool
	// entry is its part of Envelope.Resting, or zero until its numbered beat is sent.
	entry uint64
	// These two are as of the last visit. They stay true, and the stream is visited again before they are too old.
	mandate      replica.Mandate
	grantedUntil machine.Instant
}

func (s *stream) listing() *listing { return &s.peer.listings[s.place] }

// restless yields the peer's streams that do not rest.
func (p *peer) restless(yield func(*stream) bool) {
	for i := range p.listings {
		if !p.listings[i].rests && !yield(p.streams[i]) {
			return
		}
	}
}

// restless returns those of the node's streams that may have anything under way.
func (mr *Mirror) restless() (streams []*stream) {
	if !mr.rota.Rests() {
		return mr.streams
	}
	for _, k := range mr.rota.Stirred() {
		if k.stream != nil {
			streams = append(streams, k.stream)
		}
	}
	return streams
}

// Rests reports whether any replica may rest just now.
func (mr *Mirror) Rests() bool { return mr.rota.Rests() }

// LedOrRestless returns the replicas that lead or do not rest, and whether that leaves out any.
func (mr *Mirror) LedOrRestless() (replicas []*shard.Shard, abridged bool) {
	for _, s := range mr.streams {
		replicas = append(replicas, s.shard)
	}
	for _, k := range mr.rota.Stirred() {
		if k.stream == nil {
			replicas = append(replicas, k.shard)
		}
	}
	return replicas, len(replicas) < len(mr.replicas)
}

// BeganProposing ends a shard's rest. Its listing would go on saying that nothing has been written, though the
// followers may show a write that the leader has yet to apply.
func (mr *Mirror) BeganProposing(sh *shard.Shard) { mr.replicas[sh.ID].stir() }

// stir has the replica looked at in the next heartbeat.
func (k *lagProbes) stir() {
	k.seat.Stir()
	if s := k.stream; s != nil && s.resting != 0 {
		s.endRest()
		s.fedAt = s.m.Now()
	}
}

func (s *stream) endRest() {
	if s.resting != 0 {
		s.leaveChorus()
		s.rest, s.hasTakenIt = rest{}, false
		*s.listing() = listing{}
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
	calm = calm && mr.Level() >= release.Rolling
	mr.rota.Beat(calm)
	mr.reviewPace(calm)
	return mr.rota.Due()
}

// reviewRest ends a heartbeat's visit to a replica.
func (k *lagProbes) reviewRest(mr *Mirror, now machine.Instant) {
	s := k.stream
	switch {
	case mr.rota.Rests() && !(k.atEase(now) && mr.grant(k.shard).Served && (s == nil || s.atEase())):
		k.stir()
	case s == nil:
	case !k.seat.WillRest():
		s.endRest()
	case s.resting == 0:
		mr.lastRest++
		s.resting = mr.lastRest%(1<<restBits-1) + 1
		s.listing().rests = true
	default:
		s.renewListing()
	}
}

func (s *stream) renewListing() {
	l := s.listing()
	l.mandate, l.grantedUntil = s.shard.Group.Mandate(), s.grant().HeldUntil()
}

func (k *lagProbes) atEase(now machine.Instant) bool {
	a := k.shard.ShardState()
	sound := k.shard.Status().Ready && k.leader != "" && a.Writable() && a.Phase == ownership.Phase_PHASE_SOUND && !a.ForkOpen()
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
		s.shard.State().Blanking != nil ||
		s.shard.State().BuiltFrom != nil || s.shard.SettlingDue() ||
		s.sweep.busy() || s.surveyDue() || !s.lossesShared() || !s.recoveryShared()
	alarms := s.starved() || s.shard.State().MayHaveStandIns || s.shard.RefusesKeys() || a.NeedsEpochBump || a.OutOfEpochs()
	return linked && sent && taken && !works && !alarms && !s.shard.Proposing()
}

// tellResting adds the peer's resting streams to a heartbeat.
func (p *peer) tellResting(e *mirrorpb.Envelope, now machine.Instant) {
	chorusHeard := now.Sub(p.chorus.heard) < silentAfter
	var mandate replica.Mandate
	var ledAt machine.Instant
	for i := range p.listings {
		l := &p.listings[i]
		if !l.rests {
			continue
		}
		if l.mandate != mandate {
			mandate, ledAt = l.mandate, l.mandate.LedAt(now)
		}
		if l.entry == 0 || !l.inChorus || !chorusHeard || now >= l.grantedUntil || now.Sub(ledAt) >= silentAfter {
			if !p.streams[i].mayBeListed(e, now) {
				continue
			}
			mandate, ledAt = l.mandate, l.mandate.LedAt(now)
		}
		if selfcheck.On() {
			p.streams[i].checkListing(ledAt)
		}
		if e.Resting == nil {
			e.Resting, e.RestingLedAt = make([]uint64, len(p.listings)), int64(ledAt)
		}
		e.Resting[i], e.RestingLedAt = l.entry, min(e.RestingLedAt, int64(ledAt))
	}
}

// mayBeListed visits a stream whose listing does not settle that. One that has just come to rest adds its beat instead.
func (s *stream) mayBeListed(e *mirrorpb.Envelope, now machine.Instant) bool {
	if !s.heardWithin(silentAfter) || !s.grant().Held(now) || s.ledAt() == 0 {
		s.lagProbes.stir()
		return false
	}
	s.renewListing()
	if s.restingBeat != nil {
		return true
	}
	s.restingBeat = s.beat()
	s.restingBeat.Rest = s.resting
	s.listing().entry = uint64(s.shard.ID)<<restBits | s.resting
	e.Beats = append(e.Beats, s.restingBeat)
	return false
}

func (s *stream) checkListing(ledAt machine.Instant) {
	b, told := s.beat(), s.restingBeat
	b.Rest, b.LedAt, b.Starved = told.Rest, told.LedAt, told.Starved
	if !proto.Equal(b, told) || ledAt == 0 || !s.shard.Status().Leading || s.takingOver {
		panic(fmt.Sprintf("an invariant is violated: a stream came to rest with the beat %v, and would now send %v", told, b))
	}
}
