package apply

import (
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
)

// tail is the run that is being added to, which the store does not have yet.
type tail struct {
	series keyspace.Series
	last   uint64
	bytes  []byte
}

// tails are those of a shard's three series. All are stored by the end of a change.
type tails struct{ outbox, inbox, undo tail }

// logStore stores the outbox, the inbox and the undos in runs, and trims them.
type logStore struct {
	tails tails
}

func (l *logStore) add(c *Change, t *tail, offset uint64, item []byte) {
	if offset != t.last+1 || len(t.bytes)+len(item) > keyspace.RunBytes {
		l.storeRun(c, t)
	}
	c.written += len(item)
	t.last, t.bytes = offset, append(binary.AppendUvarint(t.bytes, uint64(len(item))), item...)
}

func (l *logStore) storeRun(c *Change, t *tail) {
	if len(t.bytes) > 0 {
		c.Set(t.series.AppendKey(c.keyRoom[:0], t.last), t.bytes)
	}
	t.bytes = t.bytes[:0]
	if cap(t.bytes) > 2*keyspace.RunBytes {
		t.bytes = nil
	}
}

// storeRuns must come before a change reads a series, or drops from one.
func (l *logStore) storeRuns(c *Change) {
	t := &l.tails
	l.storeRun(c, &t.outbox)
	l.storeRun(c, &t.inbox)
	l.storeRun(c, &t.undo)
}

// drop removes the runs that end after one offset and no later than another.
func (l *logStore) drop(c *Change, from keyspace.Series, after, through uint64) {
	l.storeRuns(c)
	c.DeleteRange(from.Key(after+1), from.Key(through+1))
}
