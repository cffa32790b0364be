package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/system/cpucache"
)

// Prefetcher is a StateMachine that can tell from a proposal what applying it will read.
type Prefetcher interface {
	// PrefetchProposal is safe from any goroutine, and changes nothing.
	PrefetchProposal(p *storage.Prefetch, proposal []byte)
	// ExpectProposal runs just before Apply, and is given the first proposals that will be offered to that, in order.
	ExpectProposal(proposal []byte)
}

// prefetchedBytes is how far a prefetch looks into a job's entries. A job seldom gets further in its time.
const prefetchedBytes = 256 << 10

// wantedBytes is how much of a job's entries the processor is asked for at once.
const wantedBytes = 16 << 10

// prefetch shows some jobs' state machines what is coming. It waits for the disk once for all the jobs, which would
// otherwise wait for it at each command. It blocks.
func (h *Host) prefetch(jobs []*applyJob) {
	for _, job := range jobs {
		job.wantEntries()
	}
	p := h.store.NewPrefetch()
	for _, job := range jobs {
		job.prefetch(p)
	}
	if p != nil {
		p.Urgent = true
		p.Run()
	}
}

func (j *applyJob) wantEntries() {
	left := wantedBytes
	for i := 0; i < len(j.offered) && left > 0; i++ {
		data := j.offered[i].GetData()
		cpucache.WantSlice(data[:min(len(data), left)])
		left -= len(data)
	}
}

// prefetch takes nil while nothing is read from the disk.
func (j *applyJob) prefetch(p *storage.Prefetch) {
	state, can := j.group.state.(Prefetcher)
	seen := 0
	for i := 0; can && i < len(j.offered) && seen < prefetchedBytes; i++ {
		seen += len(j.offered[i].GetData())
		wal.YieldProposals(j.offered[i], func(proposal []byte) bool {
			state.ExpectProposal(proposal)
			if p != nil && !p.Full() {
				state.PrefetchProposal(p, proposal)
			}
			return true
		})
	}
}

// A leader's clients wait while it applies, so there it should not wait for the disk at all. It knows its proposals for
// as long as they take to replicate, which is longer than most reads take. So it prefetches each round meanwhile.

// proposedRounds has copies of the proposals that have yet to be prefetched.
type proposedRounds struct {
	waiting []proposedEntry
	bytes   int
	running bool
}

type proposedEntry struct {
	state Prefetcher
	*raftpb.Entry
}

// noteProposed takes the data of an entry. It does nothing while reads are not waiting for the disk.
func (pl *pipeline) noteProposed(data []byte) {
	r := &pl.host.proposed
	if !pl.host.ReadsDisk() || r.bytes+len(data) > prefetchedBytes {
		return
	}
	if state, can := pl.state.(Prefetcher); can {
		r.waiting = append(r.waiting, proposedEntry{state, &raftpb.Entry{Data: slices.Clone(data)}})
		r.bytes += len(data)
	}
}

// prefetchProposed follows a round, once that is on its way to the followers.
func (h *Host) prefetchProposed() {
	if h.proposed.running || len(h.proposed.waiting) == 0 {
		return
	}
	entries := h.proposed.waiting
	h.proposed = proposedRounds{running: true}
	h.offLoop(func() error {
		p := h.store.NewPrefetch()
		if p == nil {
			return nil
		}
		for _, e := range entries {
			wal.YieldProposals(e.Entry, func(proposal []byte) bool {
				e.state.PrefetchProposal(p, proposal)
				return !p.Full()
			})
		}
		p.Urgent = true
		p.Run()
		return nil
	}, func(error) {
		h.proposed.running = false
		h.prefetchProposed()
	})
}

// NewPrefetch is the store's. Safe from any goroutine.
func (h *Host) NewPrefetch() *storage.Prefetch { return h.store.NewPrefetch() }

// ReadsDisk reports whether reads are waiting for the disk. Safe from any goroutine.
func (h *Host) ReadsDisk() bool { return h.store.Engine().ReadsDisk() }
