package replica

import (
	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/segments"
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
		g.repairer.store.Answer(request.Values, reply)
		if troubled {
			reply.Saved = savedIn(g.id, g.repairer.savedKeys())
		}
		known := g.keys.Damage()
		reply.Damaged, reply.IndexDamaged = len(known) > 0, reply.IndexDamaged || len(known) > 0 && known[0].Key == nil
		return nil
	}, func(error) { answer(reply) })
}

// answerPiece reads the last checkpoint, and not what has been applied since: the log has that.
func (rr *repairer) answerPiece(request *replicapb.PieceRequest, answer func(*replicapb.RepairReply)) {
	reply := &replicapb.RepairReply{}
	rr.host.offLoop(func() (err error) {
		view := rr.savedKeys().View()
		defer view.Close()
		reply.Saved = savedIn(rr.id, view)
		reply.Piece, err = repair.ReadPiece(view, request, rr.id.holesKey())
		return err
	}, func(err error) {
		if err != nil {
			reply.Piece = nil
		}
		answer(reply)
	})
}

func (rr *repairer) savedKeys() *segments.Space { return rr.host.store.Engine().Space(rr.id.space()) }

// savedIn returns a checkpoint's applied index, or nil if there is none or it cannot be read. It blocks.
func savedIn(id GroupID, checkpoint segments.Reader) *replicapb.Applied {
	applied, _ := readApplied(id, checkpoint)
	return applied
}
