package replica

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage"
)

// Prefetcher is a StateMachine that can tell from a proposal what applying it will read.
type Prefetcher interface {
	// PrefetchProposal runs on a worker, and changes nothing.
	PrefetchProposal(p *storage.Prefetch, proposal []byte)
}

// prefetchedBytes is how far a prefetch looks into a job's entries. A job seldom gets further in its time.
const prefetchedBytes = 256 << 10

// prefetch waits for the disk once for some jobs, which would otherwise wait for it at each command. It blocks.
func (h *Host) prefetch(jobs []*applyJob) {
	p := h.store.NewPrefetch()
	if p == nil {
		return
	}
	p.Urgent = true
	for _, job := range jobs {
		job.prefetch(p)
	}
	p.Run()
}

func (j *applyJob) prefetch(p *storage.Prefetch) {
	state, can := j.group.state.(Prefetcher)
	if !can {
		return
	}
	seen := 0
	for _, e := range j.offered {
		if seen >= prefetchedBytes || p.Full() {
			return
		}
		data := e.GetData()
		seen += len(data)
		if wal.HoldsProposals(data) {
			for d := (codec.Decoder{Rest: data[1:]}); len(d.Rest) > 0; {
				state.PrefetchProposal(p, d.Bytes())
			}
		}
	}
}

// NewPrefetch is the store's. Safe from any goroutine.
func (h *Host) NewPrefetch() *storage.Prefetch { return h.store.NewPrefetch() }

// ReadsDisk reports whether reads are waiting for the disk. Safe from any goroutine.
func (h *Host) ReadsDisk() bool { return h.store.Engine().ReadsDisk() }
