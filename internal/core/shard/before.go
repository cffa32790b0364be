package shard

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A write's undo is nearly always made for nothing: a tenth of a second later the other region has the
// write, and it can never be undone. So an undo waits in memory until the next checkpoint, before
// which Settle stores every undo that is still waiting.
//
// When an undo is stored differs from replica to replica. What it says must not, down to the byte: the steps
// of a rejoin end by how much they have read, and every replica must take the last step together.
const (
	mostWaitingRecords = 1024
	mostWaitingBytes   = 1 << 20
)

// waitingUndo is one that is not yet stored.
type waitingUndo struct {
	offset     uint64
	floor      uint64 // at the write
	lastOrigin pb.Region
	lastOffset uint64
	before     [][]byte // the records as they were stored
}

// waiting is a shard's undos that are not yet stored, oldest first.
type waiting struct {
	undos          []waitingUndo
	records, bytes int
}

func (w *waiting) push(u waitingUndo) {
	w.undos = append(w.undos, u)
	w.count(u, 1)
}

func (w *waiting) pop() (u waitingUndo) {
	u, w.undos[0], w.undos = w.undos[0], u, w.undos[1:]
	w.count(u, -1)
	return u
}

func (w *waiting) count(u waitingUndo, sign int) {
	for _, stored := range u.before {
		w.records, w.bytes = w.records+sign, w.bytes+sign*len(stored)
	}
}

// overwritten returns the stored records that the operations would replace, with nil for those that do not exist.
func (cm *committer) overwritten(c *change, tenant string, ops []*pb.Op, lost []*shardpb.LostRecord) ([][]byte, *pb.Error) {
	records, size := make([][]byte, len(ops)), 0
	for i, op := range ops {
		records[i] = cm.replaced(c, c.AppendRecord(c.keyRoom[:0], tenant, op.Key), i, lost)
		size += c.countRecord(records[i])
		if size > limits.OverwrittenBytes {
			return nil, pb.Errorf(pb.Code_CODE_TOO_LARGE,
				"one commit may replace or delete at most %d MiB of records; split it", limits.OverwrittenBytes>>20)
		}
	}
	return records, nil
}

// countRecord adds a stored record to recordBytes, and returns the size of its document.
func (s *source) countRecord(stored []byte) int {
	size := compression.Size(keyspace.ParseRecord(stored).Compressed)
	s.recordBytes += size
	return size
}

// undoLog keeps what each write overwrote, for as long as a takeover could strand the write.
type undoLog struct {
	logs *logStore

	waiting   waiting
	unsettled bool // the store lacks some undo, or the floor
}

// keepUndo keeps what undoes the outbox's newest entry, until the other region has that.
func (ul *undoLog) keepUndo(c *change, u waitingUndo) {
	w := &ul.waiting
	for w.push(u); w.records > mostWaitingRecords || w.bytes > mostWaitingBytes; {
		ul.storeOldestUndo(c)
	}
	ul.unsettled = true
}

// storeUndos must come before anything reads an undo.
func (ul *undoLog) storeUndos(c *change) {
	for len(ul.waiting.undos) > 0 {
		ul.storeOldestUndo(c)
	}
}

func (ul *undoLog) storeOldestUndo(c *change) {
	u := ul.waiting.pop()
	undo := &shardpb.Undo{Before: make([][]byte, len(u.before)), LastOrigin: u.lastOrigin, LastOffset: u.lastOffset}
	for i, stored := range u.before {
		undo.Before[i] = u.abridge(c.here, stored)
	}
	ul.logs.add(c, &ul.logs.tails.undo, u.offset, codec.Encode(undo))
}

// Delivered tells the leader how far the other region has the outbox. Its next proposal tells the replicas.
func (s *Shard) Delivered(offset uint64) {
	if offset > s.KnownDelivered() {
		s.delivery = &shardpb.Delivery{Term: s.ShardState().Term, Offset: offset}
	}
}

// RecordDelivery tells the replicas at once that the other region has an entry of that term. If that region should
// forget the entry, only this record shows that it had it (fork.go in package ownership). Nor does anything else show
// that a move on a returning disk was done (lost_decisions.go).
func (s *Shard) RecordDelivery(term ownership.Term, offset uint64, done func(recorded bool)) {
	recorded := func() bool { return s.ShardState().Term == uint64(term) && s.KnownDelivered() >= offset }
	if recorded() {
		done(true)
		return
	}
	if s.delivery.GetTerm() != uint64(term) || s.delivery.GetOffset() < offset {
		s.delivery = &shardpb.Delivery{Term: uint64(term), Offset: offset}
	}
	s.Propose(&shardpb.Command{Body: &shardpb.Command_NoteDelivery{NoteDelivery: &shardpb.Step{}}},
		func(Result) { done(recorded()) })
}

func (ul *undoLog) raiseUndoFloor(c *change, offset uint64) {
	c.shardState.UndoFloor, ul.unsettled = offset, true
	for w := &ul.waiting; len(w.undos) > 0 && w.undos[0].offset <= offset; {
		w.pop()
	}
}

// Settle implements replica.StateMachine.
func (s *worker) Settle(b storage.Batch) error {
	s.coolLogs(b)
	if !s.applier.undos.unsettled {
		return nil
	}
	s.applier.undos.unsettled = false
	c := s.change(b)
	s.applier.undos.storeUndos(c)
	s.applier.logs.storeRuns(c)
	c.storeState()
	return c.Err
}
