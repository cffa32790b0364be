package repair

import (
	"bytes"
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// If every replica has lost some page of its index, none can send a snapshot, though each page may be sound on two of
// them. Replicas that have applied the same entries hold the same state. So a replica mends itself from checkpoints at
// the same index: it copies its own until that cannot be read, then another's until that cannot, and so on. The result
// is whole and exact, and so needs no leader and no agreement. It takes the place of the replica's keys, and the others
// get it as a snapshot.

// ErrLostEverywhere ends a merge that no later one with the same donors could finish.
var ErrLostEverywhere = errors.New("some keys cannot be read in any checkpoint at that index")

// Merge copies one state from the damaged checkpoints of several replicas.
type Merge struct {
	// Applied is the state's, and Keys is where it lies.
	Applied *replicapb.Applied
	Keys    engine.Range
	// Donors have a checkpoint of that state. The first is the one that is being read.
	Donors []string
	To     Copy
	// Splice, if set, returns a value without what another replica has put under the key before it, which may be nil.
	Splice func(previous, key, value []byte) []byte
	// Adjoins, if set, reports whether a replica's first key from some point on may follow another's last key before it.
	Adjoins func(previous, from, key, value []byte) bool

	// last is the last key that was copied, and failed counts the donors that could read nothing after it.
	last   []byte
	failed int
	// clearUntil is the furthest point before which some donor is known to have no more keys, and skippedTo is set once
	// they go on from there.
	clearUntil, skippedTo []byte
	// switched says that the last key came from another donor.
	switched bool
	done     bool
}

// SameState reports whether two replicas have applied the same entries of the same history, and skipped the same
// proposals.
func SameState(a, b *replicapb.Applied) bool {
	return b != nil && a.Index == b.Index && a.Term == b.Term && a.Marker == nil && b.Marker == nil &&
		slices.Equal(a.Lineage, b.Lineage) && slices.Equal(a.Heeded, b.Heeded) && bytes.Equal(a.Summary, b.Summary)
}

// Done reports whether every key has been copied.
func (m *Merge) Done() bool { return m.done }

// Next returns the piece to ask for, and whom to ask.
func (m *Merge) Next() (donor string, _ *replicapb.PieceRequest) {
	request := &replicapb.PieceRequest{Start: m.Keys.Start, End: m.Keys.End}
	if m.skippedTo != nil {
		request.Start = m.skippedTo
	} else if m.last != nil {
		request.Start = after(m.last)
	}
	return m.Donors[0], request
}

// Take copies a piece, and turns to the next donor if that ends at damage. It blocks.
//
// A donor takes over right after the last key that was copied. So each key is either copied, or is known not to exist.
//
// Say one replica has lost a page, and another the next. The second gives the first page's last key, and then neither
// can read on: the point just after that key still lies in the first page. But the second has seen that page end, so
// they go on from the start of the next.
func (m *Merge) Take(reply *replicapb.RepairReply) error {
	piece := reply.GetPiece()
	if piece == nil || !SameState(m.Applied, reply.Saved) {
		return errDonorChanged
	}
	for d := (codec.Decoder{Rest: piece.Pairs}); len(d.Rest) > 0; {
		key, value := d.Bytes(), d.Bytes()
		if m.skippedTo != nil && m.Adjoins != nil && !m.Adjoins(m.last, m.skippedTo, key, value) {
			return ErrLostEverywhere
		}
		if m.switched && m.Splice != nil {
			value = m.Splice(m.last, key, value)
		}
		m.To.Set(key, value)
		m.last = key
		m.failed = 0
		m.switched = false
		m.clearUntil = nil
		m.skippedTo = nil
	}
	switch {
	case len(piece.HoleStart) > 0:
		if bytes.Compare(piece.PageStart, piece.HoleStart) > 0 && bytes.Compare(piece.PageStart, m.clearUntil) > 0 {
			m.clearUntil = bytes.Clone(piece.PageStart)
		}
		m.failed++
		if m.failed == len(m.Donors) {
			if m.clearUntil == nil {
				return ErrLostEverywhere
			}
			m.failed = 0
			m.skippedTo = m.clearUntil
			m.clearUntil = nil
		}
		m.Donors, m.switched = append(m.Donors[1:], m.Donors[0]), true
	case len(piece.Next) == 0:
		m.done = true
	}
	return nil
}
