package reads

import (
	"bytes"
	"time"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/release"
)

// A page of the ledger rehearses all the tenant's open items before its own, so a listing would cost the square of
// their number. A node therefore keeps the queues of the last page for a moment. The next page goes on with them, if
// nothing that they rest on has changed. It answers the same either way.

// longestPause is how long the next page may take to come.
const longestPause = 3 * time.Second

type pausedListing struct {
	basis
	queues
}

// basis changes with all that a tenant's rehearsal reads. Its row changes with its records and settings. The shard's
// stored state changes with any item of the ledger, and with what has expired, but not with another tenant's write.
type basis struct {
	shard         *Replica
	interruptions uint64
	level         release.Level
	tenant, state string
	row           keyspace.Row
}

func (f *forecaster) basis() basis {
	return basis{
		shard: f.shard, interruptions: f.View.Interruptions, level: f.Level,
		tenant: f.tenant, state: string(f.Get(f.StateKey())), row: *f.StoredRow(f.tenant),
	}
}

// pause ends a page that another will follow.
func (f *forecaster) pause() {
	if !f.forced.mayPause() || f.unforced.Rehearsal != nil && !f.unforced.mayPause() {
		return
	}
	paused, moments := &pausedListing{f.basis(), f.queues}, f.shard.Moments
	for _, q := range paused.begun() {
		q.Trial.Beneath = nil
		q.LedgerMemo.Forget()
	}
	moments.paused.Store(paused)
	page := moments.pauses.Add(1) // The timer must not keep the queues alive.
	moments.m.Post(func() {
		moments.m.After(longestPause, func() {
			if moments.pauses.Load() == page {
				moments.paused.Store(nil)
			}
		})
	})
}

// mayPause leaves out a queue that the next page would not have got as far with, and one that repair could change.
func (q *queue) mayPause() bool {
	return q.Rehearsal != nil && !q.stuck && q.tried <= apply.MostOperationsAhead && q.CanGoOn() &&
		!q.State.MayHaveStandIns && !q.MetLostDictionary && !q.MayHide()
}

// resume takes over the queues of the page before, if they have not passed this item.
func (f *forecaster) resume(name []byte) {
	slot := &f.shard.Moments.paused
	paused := slot.Load()
	if paused == nil || paused.tenant != f.tenant || paused.basis != f.basis() || !slot.CompareAndSwap(paused, nil) {
		return
	}
	if bytes.Compare(paused.forced.lastName, name) > 0 {
		return
	}
	f.queues = paused.queues
	for _, q := range f.begun() {
		q.Trial.Beneath = f.From
		q.inherited = q.tried
	}
}

func (qs *queues) begun() (begun []*queue) {
	for _, q := range []*queue{&qs.forced, &qs.unforced} {
		if q.Rehearsal != nil {
			begun = append(begun, q)
		}
	}
	return begun
}
