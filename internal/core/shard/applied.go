package shard

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/selfcheck"
)

func (s *Shard) Applied(b storage.Batch) {
	c := s.Work.Finished
	defer c.LetGo()
	s.Work.Finished, s.logged = nil, s.logged+c.Logged
	if s.adoptState(c.Restated); c.Restated {
		s.followClock()
	}
	s.backlog.add(s.ShardState().Outbox.End, c.Backlog)
	s.backlog.follow(s.ShardState())
	for _, t := range c.Drafts {
		t.Ahead.Store(t.Draft)
	}
	if c.Purged {
		s.purges++
	}
	if c.OpenedItems || c.Switched {
		s.itemOpenings++
	}
	view := s.publishAhead(c.Restated, c.Interrupted)
	b.Commit()
	s.showTenants()
	for _, t := range c.Drafts {
		t.Behind.Store(t.Draft)
		t.Draft = nil
		c.Tenants.Unpin(t)
	}
	s.Behind.Store(view)
	if c.Tenants.Overfull() {
		s.M.Compute(c.Tenants.Trim, func() {})
	}
	if c.Switched {
		s.rebuildBloomFilters()
	}
	s.queueReviews(c.Reviews)
	s.observer.Applied(s, c.Appended)
	for _, r := range c.Results {
		if done := s.pending[r.Id]; done != nil {
			delete(s.pending, r.Id)
			done(r.Result)
		}
	}
}

func (s *Shard) Loaded() {
	s.adoptState(true)
	s.backlog.load(s.state)
	s.showTenants()
	s.rebuildBloomFilters()
	s.publish()
}

// adoptState brings the loop's copy of the state up to date. That happens thousands of times a second, so unless
// the batch restated it, only what changes with every write is copied.
func (s *Shard) adoptState(restated bool) {
	from := s.Work.State
	if restated {
		s.state, s.keys = from.CloneVT(), keyspace.BankOf(s.Prefix, from)
		s.dictionaries = s.Work.BankDictionaries
		return
	}
	a := s.state.ShardState
	a.Outbox.End, a.Inbox.End, a.UndoFloor = from.ShardState.Outbox.End, from.ShardState.Inbox.End, from.ShardState.UndoFloor
	a.Outbox.LastRequest, a.Inbox.LastRequest = from.ShardState.Outbox.LastRequest, from.ShardState.Inbox.LastRequest
	a.MetUnixMs = from.ShardState.MetUnixMs
	s.state.OwedBytes, s.state.KeysShared = from.OwedBytes, from.KeysShared
	if selfcheck.On() && !proto.Equal(s.state, from) {
		panic(fmt.Sprintf("a command changed the state and did not set restated:\n%v\n%v", s.state, from))
	}
}

// showTenants gives the workspace's cache to the loop and the readers. The store must already show the cache's bank.
// Otherwise a reader could fetch a row that a re-seed is about to add, and cache that the tenant does not exist.
func (s *Shard) showTenants() {
	s.Group.SetJobBytes(max(s.Work.HandoverBytes, mostStepBytes(s.Work.State)))
	if s.census = s.Work.Census; s.Tenants.Load() != s.Work.Tenants {
		s.Tenants.Store(s.Work.Tenants)
	}
}

// publish makes the loop's state both views.
func (s *Shard) publish() { s.Behind.Store(s.publishAhead(true, false)) }

// publishAhead publishes the state that the store is about to have. Unless restated, only the
// ends of the logs have changed. If interrupted, the records were unfit to show on the way there.
func (s *Shard) publishAhead(restated, interrupted bool) *cache.View {
	was := s.Ahead.Load()
	v := *was
	v.Sending, v.Delivered = cache.SendersKeysOf(s.state), s.KnownDelivered()
	if a := s.ShardState(); restated {
		state := s.state.CloneVT()
		v.ShardState, v.Takeovers, v.StrandedOpen, v.StrandedStates = state.ShardState, state.Takeovers, state.StrandedOpen, state.StrandedStates
		v.Keys, v.Dictionaries, v.Ready, v.Leading = s.keys, s.dictionaries, s.status.Ready, s.status.Leading
		v.HeldGenerations, v.OldKeys = state.HeldGenerations, apply.Furthest(apply.Furthest(state.KeysExpired, state.KeysExpiring), apply.OldInboxKeys(state))
		v.History, v.Spans = s.Group.History(), cache.SpansOf(v.ShardState)
		v.Purges, v.HasDeletions = s.purges, state.HasDeletions
		v.Level = apply.LevelOf(state)
		v.Doubts = apply.DoubtsOfNonOwner(state)
		v.Common, v.SalvagesCompactly = state.Common, salvagesCompactly(state)
		v.Losses, v.IdempotencyGeneration = state.Losses, state.IdempotencyGeneration
	} else {
		v.ShardState = &ownership.ShardState{
			Region: a.Region, Term: a.Term, ForkOffset: a.ForkOffset, Phase: a.Phase, Waiting: a.Waiting, MayHaveShown: a.MayHaveShown,
			ForgottenTerm: a.ForgottenTerm, TakeoverId: a.TakeoverId, Claimant: a.Claimant, ForkClosedAt: a.ForkClosedAt,
			Outbox: endingAt(was.Outbox, a.Outbox.End), Inbox: endingAt(was.Inbox, a.Inbox.End),
		}
	}
	v.Gist = cache.GistOf(v.ShardState)
	if interrupted || !v.FitToRead() {
		v.Interruptions++
	}
	s.Ahead.Store(&v)
	return &v
}

func endingAt(l *ownership.Log, end uint64) *ownership.Log {
	if l.End == end {
		return l
	}
	return &ownership.Log{Trimmed: l.Trimmed, ShownAfter: l.ShownAfter, End: end, Spans: l.Spans, Strandings: l.Strandings, EpochBumps: l.EpochBumps}
}

func (s *Shard) rebuildBloomFilters() {
	s.idempotencyRecords = s.sift(schema.IdempotencyRecords, (*cache.BloomFilter).AddKey)
	s.UseBloomFilters(s.idempotencyRecords, s.sift(schema.SameKeyItems, apply.SiftSameKeyItems))
}

// sift makes a Bloom filter of a table, off the loop. Until that is done, it lets every key through.
func (s *Shard) sift(t schema.Table, add func(to *cache.BloomFilter, key, value []byte)) *cache.BloomFilter {
	live, stored := &cache.BloomFilter{Partial: true}, &cache.BloomFilter{}
	src := s.source(s.Group.Store())
	s.M.Go(func() {
		start, end := src.Table(t)
		src.Scan(start, end, func(key, value []byte) bool {
			add(stored, src.Rest(key), value)
			return true
		})
	}, func() {
		switch {
		case src.Err != nil:
		case s.FilterDelay > 0:
			s.M.After(s.FilterDelay, func() { live.Complete(stored) })
		default:
			live.Complete(stored)
		}
	})
	return live
}
