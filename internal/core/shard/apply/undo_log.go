package apply

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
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
func (cm *committer) overwritten(c *Change, tenant string, ops []*pb.Op, lost []*shardpb.LostRecord) ([][]byte, *pb.Error) {
	records, size := make([][]byte, len(ops)), 0
	for i, op := range ops {
		if key := c.AppendRecord(c.keyRoom[:0], tenant, op.Key); putsBlind && op.IfMatch == nil {
			records[i] = c.blindRecord(key)
		} else {
			records[i] = cm.replaced(c, key, i, lost)
		}
		size += c.CountRecord(records[i])
		if size > limits.OverwrittenBytes {
			return nil, pb.Errorf(pb.Code_CODE_TOO_LARGE,
				"one commit may replace or delete at most %d MiB of records; split it", limits.OverwrittenBytes>>20)
		}
	}
	return records, nil
}

// undoLog keeps what each write overwrote, for as long as a takeover could strand the write.
type undoLog struct {
	logs *logStore

	waiting   waiting
	unsettled bool // the store lacks some undo, or the floor
}

// keepUndo keeps what undoes the outbox's newest entry, until the other region has that.
func (ul *undoLog) keepUndo(c *Change, u waitingUndo) {
	w := &ul.waiting
	for w.push(u); w.records > mostWaitingRecords || w.bytes > mostWaitingBytes; {
		ul.storeOldestUndo(c)
	}
	ul.unsettled = true
}

// storeUndos must come before anything reads an undo.
func (ul *undoLog) storeUndos(c *Change) {
	for len(ul.waiting.undos) > 0 {
		ul.storeOldestUndo(c)
	}
}

func (ul *undoLog) storeOldestUndo(c *Change) {
	u := ul.waiting.pop()
	undo := &shardpb.Undo{Before: make([][]byte, len(u.before)), LastOrigin: u.lastOrigin, LastOffset: u.lastOffset}
	for i, stored := range u.before {
		undo.Before[i] = u.abridge(c.Here, stored)
	}
	ul.logs.add(c, &ul.logs.tails.undo, u.offset, codec.Encode(undo))
}

func (ul *undoLog) raiseUndoFloor(c *Change, offset uint64) {
	c.ShardState.UndoFloor, ul.unsettled = offset, true
	for w := &ul.waiting; len(w.undos) > 0 && w.undos[0].offset <= offset; {
		w.pop()
	}
}

// Settle implements replica.StateMachine.
func (s *Worker) Settle(b storage.Batch) error {
	s.coolLogs(b)
	if !s.applier.undos.unsettled {
		return nil
	}
	s.applier.undos.unsettled = false
	c := s.BeginChange(b)
	s.applier.undos.storeUndos(c)
	s.applier.logs.storeRuns(c)
	c.storeState()
	return c.Err
}
