package repair

import (
	"bytes"
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// pieceBytes is how much of a checkpoint one reply carries.
const pieceBytes = 512 << 10

var errDonorChanged = errors.New("a replica did not answer, has saved another checkpoint, or has a disk that refuses reads")

// Copy takes the pairs of a merge or a reassembly, in the order of their keys.
type Copy interface{ Set(key, value []byte) }

func after(key []byte) []byte { return append(slices.Clone(key), 0) }

// ReadPiece returns pairs up to the first damage, and where that ends. An overrun stops at last.
// It fails on damage that may pass, and blocks.
func ReadPiece(from segments.Reader, request *replicapb.PieceRequest, last []byte) (*replicapb.Piece, error) {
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
