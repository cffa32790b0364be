package shard

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/keyspace"
	"tidewell.dev/homeport/internal/core/packing"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// To read the record that it overwrites is the dearest part of a write, and nearly always for nothing:
// a tenth of a second later the other region has the write, and it can never be undone. So an undo
// waits in memory, and a record that is only on disk is left unread meanwhile. It stays there until
// the next checkpoint, before which Settle stores every undo that is still waiting.
//
// When an undo is stored differs from copy to copy. What it says must not, down to the byte: the steps
// of a rejoin end by how much they have read, and every copy must take the last step together.
const (
	mostWaitingRecords = 1024
	mostWaitingBytes   = 1 << 20
	// Settle reads all the unread records at once. In a cut, a thousand tiny deletes could otherwise
	// leave it a gigabyte to read and store on the loop.
	mostUnreadBytes = 2 * limits.OverwrittenBytes
	// preloadRun is the fewest records that are read together, ahead of need.
	preloadRun = 64
	// So few records cannot be too much to overwrite, whatever their size.
	mostUnread = limits.OverwrittenBytes / limits.RecordBytes
)

// before is a record that a write overwrites: as it was stored, or else its key.
type before struct {
	stored, unread []byte
	mostBytes      int // of a record that is unread
}

// waitingUndo is one that is not yet stored.
type waitingUndo struct {
	offset     uint64
	floor      uint64 // at the write
	lastOrigin pb.Region
	lastOffset uint64
	before     []before
}

// waiting is a shard's undos that are not yet stored, oldest first.
type waiting struct {
	undos          []waitingUndo
	records, bytes int
	unreadBytes    int // at most
	preloaded      int // of the undos
	sincePreload   int // records
	preloading     bool
}

func (w *waiting) push(u waitingUndo) {
	w.undos, w.sincePreload = append(w.undos, u), w.sincePreload+len(u.before)
	w.count(u, 1)
}

func (w *waiting) pop() (u waitingUndo) {
	u, w.undos[0], w.undos = w.undos[0], u, w.undos[1:]
	w.count(u, -1)
	w.preloaded = max(0, w.preloaded-1)
	return u
}

func (w *waiting) count(u waitingUndo, sign int) {
	for _, b := range u.before {
		w.records, w.bytes = w.records+sign, w.bytes+sign*len(b.stored)
		w.unreadBytes += sign * b.mostBytes
	}
}

// overwritten returns the records that the operations would replace. Only those that a condition
// needs are sure to have been read.
func (c *change) overwritten(tenant string, ops []*pb.Op) ([]before, *pb.Error) {
	// A commit that could be over the limit must read them all, since every replica has to refuse it or none.
	largest := c.tenants.current(tenant).largest
	blind := uint64(len(ops))*largest <= limits.OverwrittenBytes
	records, size := make([]before, len(ops)), 0
	for i, op := range ops {
		if blind && op.IfMatch == "" && !op.IfAbsent {
			records[i] = c.unsavedRecord(c.record(tenant, op.Key), int(largest))
		} else {
			records[i].stored = c.get(c.record(tenant, op.Key))
		}
		if size += packing.Size(parseRecord(records[i].stored).packed); size > limits.OverwrittenBytes {
			return nil, pb.Errorf(pb.Code_CODE_TOO_LARGE, "one commit may replace or delete at most %d MiB of records; split it", limits.OverwrittenBytes>>20)
		}
	}
	return records, nil
}

// MayRead returns the most bytes of records that applying a write can read.
func MayRead(request *pb.Request) (bytes int) {
	if request.GetResolve() != nil {
		return limits.OverwrittenBytes // only the ledger knows its operations
	}
	commit := request.GetCommit()
	for _, op := range commit.GetOps() {
		if op.IfMatch != "" || op.IfAbsent || len(commit.Ops) > mostUnread {
			bytes += limits.RecordBytes
		}
	}
	return min(bytes, limits.OverwrittenBytes)
}

func (c *change) unsavedRecord(key []byte, largest int) before {
	if stored, unsaved := c.batch.Unsaved(key); unsaved {
		return before{stored: stored}
	}
	return before{unread: key, mostBytes: largest}
}

// keepUndo keeps what undoes the outbox's newest entry, until the other region has that.
func (c *change) keepUndo(u waitingUndo) {
	w := &c.shard.waiting
	for w.push(u); w.records > mostWaitingRecords || w.bytes > mostWaitingBytes || w.unreadBytes > mostUnreadBytes; {
		c.storeOldestUndo()
	}
	c.shard.unsettled = true
}

// preloadUndos keeps the disk off the loop while the other region is cut off or behind. So many
// undos wait only then, and the oldest will soon need their records.
func (s *Shard) preloadUndos() {
	w := &s.waiting
	if w.preloading || w.records < mostWaitingRecords/2 || w.sincePreload < preloadRun {
		return
	}
	var keys [][]byte
	for _, u := range w.undos[w.preloaded:] {
		for _, b := range u.before {
			if b.unread != nil {
				keys = append(keys, b.unread)
			}
		}
	}
	w.preloaded, w.sincePreload, w.preloading = len(w.undos), 0, true
	s.m.Go(func() { s.look(func(*reading) { s.group.Store().Preload(keys) }) }, func() { w.preloading = false })
}

// storeUndos must come before anything reads an undo.
func (c *change) storeUndos() {
	for len(c.shard.waiting.undos) > 0 {
		c.storeOldestUndo()
	}
}

func (c *change) storeOldestUndo() {
	u := c.shard.waiting.pop()
	undo := &shardpb.Undo{Before: make([][]byte, len(u.before)), LastOrigin: u.lastOrigin, LastOffset: u.lastOffset}
	for i, b := range u.before {
		if b.unread != nil {
			var err error
			b.stored, err = c.batch.Saved(b.unread)
			c.check(err)
		}
		undo.Before[i] = u.abridge(c.here, b.stored)
	}
	c.add(&c.shard.tails.undo, u.offset, codec.Encode(undo))
}

// Delivered tells the leader how far the other region has the outbox. Its next proposal tells the copies.
func (s *Shard) Delivered(offset uint64) {
	if offset > s.Account().UndoFloor {
		s.delivery = &shardpb.Delivery{Term: s.Account().Term, Offset: offset}
	}
}

// deliver raises the undo floor to what the other region has: no cut can fall below that. The state
// is not stored for this alone, since it happens a hundred times a second.
func (c *change) deliver(term, offset uint64) {
	if a := c.account; term == a.Term && a.Readable() && offset > a.UndoFloor {
		c.raiseUndoFloor(offset)
		c.state.OwedBytes = 0
	}
}

func (c *change) raiseUndoFloor(offset uint64) {
	c.account.UndoFloor, c.shard.unsettled = offset, true
	for w := &c.shard.waiting; len(w.undos) > 0 && w.undos[0].offset <= offset; {
		w.pop()
	}
}

// Settle implements replica.StateMachine.
func (s *Shard) Settle(b keyspace.Batch) error {
	if !s.unsettled {
		return nil
	}
	s.unsettled = false
	c := s.change(b)
	c.storeUndos()
	c.storeRuns()
	c.storeState()
	return c.err
}
