package replica

import (
	"bytes"
	"errors"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// answerPiece reads the last checkpoint, and not what has been applied since: the log has that.
func (rr *repairer) answerPiece(request *replicapb.PieceRequest, answer func(*replicapb.RepairReply)) {
	reply := &replicapb.RepairReply{}
	rr.host.offLoop(func() (err error) {
		view := rr.savedKeys().View()
		defer view.Close()
		reply.Saved = savedIn(rr.id, view)
		reply.Piece, err = readPiece(view, request, rr.id.holesKey())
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

// readPiece returns pairs up to the first damage, and where that ends. It fails on damage that may pass.
func readPiece(from segments.Reader, request *replicapb.PieceRequest, last []byte) (*replicapb.Piece, error) {
	piece := &replicapb.Piece{}
	unread := request.Start
	end := request.End
	if request.Overrun {
		end = last
	}
	err := storage.ScanSaved(from, request.Start, end, func(key, value []byte) bool {
		piece.Pairs, unread = codec.AppendBytes(codec.AppendBytes(piece.Pairs, key), value), after(key)
		if len(piece.Pairs) >= pieceBytes {
			piece.Next = unread
		}
		return piece.Next == nil && bytes.Compare(key, request.End) < 0
	})
	d, damaged := errors.AsType[*engine.Damage](err)
	switch {
	case !damaged || !d.Lasting():
		return piece, err
	case d.Key != nil:
		piece.HoleStart, piece.Next = d.Key, after(d.Key)
	case d.PageEnd != nil && bytes.Compare(d.PageEnd, request.End) < 0:
		piece.HoleStart, piece.Next = unread, d.PageEnd
	default:
		piece.HoleStart, piece.Next = unread, request.End
	}
	piece.PageStart = d.PageStart
	if bytes.Compare(piece.HoleStart, request.End) >= 0 {
		piece.HoleStart, piece.Next = nil, nil // only the overrun has met it
	}
	return piece, nil
}
