package replica

import (
	"iter"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/machine"
)

// answerRepair runs whatever state the replica is in, since the checksums vouch for all that it sends.
func (h *Host) answerRepair(_ machine.Sender, request *replicapb.RepairRequest, answer func(*replicapb.RepairReply)) {
	g := h.groups[GroupID(request.Group)]
	if g == nil || h.closed {
		answer(&replicapb.RepairReply{})
		return
	}
	if request.Search {
		g.repairer.answerSearch(request, answer)
		return
	}
	if request.Piece != nil {
		g.repairer.answerPiece(request.Piece, answer)
		return
	}
	reply := &replicapb.RepairReply{
		AppliedIndex: g.applied.Index, Ready: g.status.Ready, IndexDamaged: g.holder.stateless,
		Held: g.holder.held != nil, Stuck: g.repairer.stuck(), Abandoned: g.eraser.abandoned(),
		Summary: g.log.state.GetSummary(),
	}
	if p := g.holder.voidable(); p != (proposalID{}) && p == proposalIDOf(request.Voidable) {
		g.holder.promise(position{request.VoidTerm, request.VoidIndex})
		reply.Voidable, reply.BootId = request.Voidable, h.m.Self().BootID
	}
	troubled := g.repairer.troubledSince != 0
	h.offLoop(func() error {
		for _, w := range request.Values {
			value := g.repairer.recall(w.Key, checksumOf(w))
			if value == nil {
				value = g.repairer.remains(w.Key, checksumOf(w))
				reply.Unreadable = reply.Unreadable || g.repairer.unreadable(w.Key, checksumOf(w))
			}
			reply.Values = append(reply.Values, value)
		}
		if troubled {
			reply.Saved = savedIn(g.id, g.repairer.savedKeys())
		}
		known := g.keys.Damage()
		reply.Damaged, reply.IndexDamaged = len(known) > 0, reply.IndexDamaged || len(known) > 0 && known[0].Key == nil
		return nil
	}, func(error) { answer(reply) })
}

// recall returns a value with this checksum that some replica keeps under a key, or nil. It blocks.
func (rr *repairer) recall(key []byte, sum engine.Checksum) []byte {
	for value := range rr.keys.Versions(key) {
		if engine.ChecksumOf(value) == sum {
			return value
		}
	}
	if value := rr.recallFrom(rr.keys, key, sum); value != nil {
		return value
	}
	if value, _ := rr.keys.Get(rr.id.lastCopyKey(sum)); engine.ChecksumOf(value) == sum {
		return value
	}
	if state, can := rr.state.(Rememberer); can {
		if value := state.Remembered(key); engine.ChecksumOf(value) == sum {
			return value
		}
	}
	return nil
}

// Rememberer is a state machine that keeps some of its values in memory, where no damage to a disk reaches them.
type Rememberer interface {
	// Remembered returns what a replica of either region may have under a key, or nil. Safe from any goroutine.
	Remembered(key []byte) []byte
}

func (rr *repairer) recallFrom(keys storage.Reader, key []byte, sum engine.Checksum) []byte {
	for value := range rr.candidatesFor(keys, key, sum) {
		if engine.ChecksumOf(value) == sum {
			return value
		}
	}
	return nil
}

// candidatesFor yields what another replica may have under a key, with nil for what cannot be read.
func (rr *repairer) candidatesFor(keys storage.Reader, key []byte, sum engine.Checksum) iter.Seq[[]byte] {
	if recall := rr.host.config.Recall; recall != nil && rr.id != DirectoryGroup {
		return recall(rr.id, keys, key, int(sum.Size))
	}
	value, _ := keys.Get(key)
	return slices.Values([][]byte{value})
}
