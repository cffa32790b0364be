package shard

import (
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// clockKeeper is what a replica knows of how far State.ClockMs has counted. Each instant is zero if it is unknown.
type clockKeeper struct {
	// applied is an instant up to which the state has counted.
	applied machine.Instant
	// told is the instant up to which this replica has proposed to count, as the leader of raftTerm.
	told     machine.Instant
	raftTerm uint64
}

// attach has a command carry the time that has passed, if that is due.
func (k *clockKeeper) attach(c *shardpb.Command, now machine.Instant, raftTerm uint64) {
	passed := apply.UnknownTime
	switch {
	case k.raftTerm == raftTerm:
		passed = now.Sub(k.told)
		if passed < apply.ClockPeriod && c.GetTick() == nil && c.GetTakeover() == nil {
			c.TimePassed = nil
			return
		}
	case k.applied != 0:
		passed = now.Sub(k.applied) + apply.ClockPeriod + limits.StaleAfter
	}
	c.TimePassed = &shardpb.TimePassed{AtMostMs: uint64(passed.Milliseconds()) + 1, RaftTerm: raftTerm}
}

func (k *clockKeeper) proposed(c *shardpb.Command, now machine.Instant) {
	if c.TimePassed != nil {
		k.told, k.raftTerm = now, c.TimePassed.RaftTerm
	}
}

// followClock notes that the state has counted up to now, give or take a tick. That is so while the replica is current
// under a leader who has counted the time before its own, since a readable shard ticks for as long as it has a key
// whose age matters.
func (s *Shard) followClock() {
	if now := s.M.Now(); s.state.ClockRaftTerm == s.status.RaftTerm && s.ShardState().Readable() && s.Current(now) {
		s.clock.applied = now
	}
}

// RefusesKeys reports whether a takeover has left keys in doubt that have yet to expire.
func (s *Shard) RefusesKeys() bool {
	d := s.state.KeyDoubts
	if d == nil {
		return false
	}
	doubted := apply.Furthest(d.Through, apply.EndsOf(s.Region, 0, d.InboxThrough))
	ended := apply.Furthest(s.state.KeysExpired, apply.SurelyOldKeys(s.state))
	return doubted.GetEast() > ended.GetEast() || doubted.GetWest() > ended.GetWest()
}

// MayRemember reports false if no write with this idempotency key has been applied here. It reads only memory.
func (s *Shard) MayRemember(tenant, key string) bool {
	for range s.idempotencyRecords.GenerationsWith(keyspace.HashKey(tenant, key), s.state) {
		return key != ""
	}
	return false
}
