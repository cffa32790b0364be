package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

const waitingBarriers = 1 << 16

// barrier is a caller waiting for a quorum read. All those of one turn share a round of heartbeats.
type barrier struct {
	round uint64
	index uint64 // what must be applied; zero until the round is confirmed
	done  func(error)
}

// Barrier calls done once a quorum has confirmed, after this call, that this replica leads, and all
// that was committed before the call is applied. It always calls done, and never before it returns.
func (g *Group) Barrier(done func(error)) {
	switch l := g.lead; {
	case l == nil || !g.status.Leading:
		g.host.m.Soon(func() { done(ErrNotLeader) })
	case len(l.barriers) >= waitingBarriers:
		g.host.m.Soon(func() { done(ErrBusy) })
	default:
		l.barriers = append(l.barriers, barrier{round: l.rounds + 1, done: done})
		g.pipeline.touch()
		g.wake()
	}
}

func (pl *pipeline) submitBarriers() {
	l := pl.lead
	if n := len(l.barriers); n > 0 && l.barriers[n-1].round > l.rounds {
		l.rounds++
		pl.node.ReadIndex(binary.BigEndian.AppendUint64(nil, l.rounds))
	}
}

func (pl *pipeline) confirmBarriers(confirmed []raft.ReadState) {
	if pl.lead == nil {
		return
	}
	for _, c := range confirmed {
		round := binary.BigEndian.Uint64(c.RequestCtx)
		for i := range pl.lead.barriers {
			b := &pl.lead.barriers[i]
			if b.round > round {
				break
			}
			if b.index == 0 {
				b.index = c.Index
			}
		}
	}
}

func (pl *pipeline) finishBarriers() {
	for l := pl.lead; l != nil && len(l.barriers) > 0; {
		b := l.barriers[0]
		if b.index == 0 || b.index > pl.applied.Index {
			return
		}
		l.barriers = l.barriers[1:]
		b.done(nil)
	}
}

func (pl *pipeline) failBarriers() {
	for _, b := range pl.lead.barriers {
		pl.host.m.Soon(func() { b.done(ErrNotLeader) })
	}
	pl.lead.barriers = nil
}
