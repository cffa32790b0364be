package shard

import (
	"bytes"
	"encoding/binary"
	"math"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// The logs and the undo are series: items numbered by offset, added at one end and dropped at the other.
// The store charges by the key, so a series is kept in runs. A run is consecutive items, each after its
// length, under the offset of the last. So the first key at or after an offset holds that offset's
// item, and the last key is the series' end.
//
// Where a run ends depends on what a replica happened to apply together, and a run goes only with its last
// item. So replicas differ in their runs, and in how many dropped items they still hold. Neither may show.

// runBytes ends a run. To read one item is to read this much.
const runBytes = 16 << 10

// series is what the keys of its runs start with.
type series []byte

func (s series) key(offset uint64) []byte {
	return s.appendKey(make([]byte, 0, len(s)+8), offset)
}

func (s series) appendKey(b []byte, offset uint64) []byte {
	return binary.BigEndian.AppendUint64(append(b, s...), offset)
}

// run is a stored run, taken apart.
type run struct {
	first uint64
	items [][]byte
	size  int // as stored
}

// parseRun keeps the value. One that is damaged gives no items.
func parseRun(last uint64, value []byte) (r run) {
	r.size = len(value)
	for len(value) > 0 {
		var size uint64
		if value = uvarints(value, &size); value == nil || size > uint64(len(value)) {
			return run{}
		}
		if size == 0 && len(value) > 0 && value[0] == 0 {
			return run{} // Zeroed remains would pass for thousands of empty items, and a search would look for each.
		}
		r.items, value = append(r.items, value[:size:size]), value[size:]
	}
	r.first = last + 1 - uint64(len(r.items))
	return r
}

func (r run) holds(offset uint64) bool { return offset-r.first < uint64(len(r.items)) }

// from returns the items from an offset on, or none if the run does not hold it.
func (r run) from(offset uint64) [][]byte {
	if !r.holds(offset) {
		return nil
	}
	return r.items[offset-r.first:]
}

// Splice is replica.Config.Splice. Replicas cut a series into different runs, so one replica's run may begin with items that are in another's run before it.
func Splice(id replica.GroupID, previous, key, value []byte) []byte {
	k := keys{prefix: id.Prefix()}
	if len(previous) != len(key) || !isRun(k.portable(key)) || !bytes.HasPrefix(previous, key[:len(k.prefix)+1]) {
		return value
	}
	in, spliced := parseRun(offsetOf(key), value), []byte(nil)
	if !in.holds(offsetOf(previous)) {
		return value
	}
	for _, item := range in.from(offsetOf(previous) + 1) {
		spliced = append(binary.AppendUvarint(spliced, uint64(len(item))), item...)
	}
	return spliced
}

// Adjoins is replica.Config.Adjoins. Replicas have the same keys but for their runs, and the same last run in each series. So only
// a run can show that its replica had a key which the other had not, and then only if the point lies within its series.
func Adjoins(id replica.GroupID, previous, from, key, value []byte) bool {
	k := keys{prefix: id.Prefix()}
	if len(key) <= len(k.prefix) || !isRun(k.portable(key)) {
		return true
	}
	in := key[:len(k.prefix)+1]
	return bytes.Compare(from, in) <= 0 || bytes.HasPrefix(previous, in) && parseRun(offsetOf(key), value).holds(offsetOf(previous)+1)
}

// runs visits a series' runs from the one that would hold an offset, until visit returns false.
func (s *source) runs(in series, offset uint64, visit func(run) bool) {
	s.scan(in.key(offset), in.key(math.MaxUint64), func(key, value []byte) bool {
		return visit(parseRun(offsetOf(key), bytes.Clone(value)))
	})
}

// end returns the offset of a series' last item, which is known to be at least so much.
func (s *source) end(of series, least uint64) uint64 {
	s.check(storage.ScanPastDamage(s.from, of.key(least), of.key(math.MaxUint64), func(key, _ []byte, _ *engine.Damage) bool {
		least = offsetOf(key)
		return true
	}))
	return least
}

// cursor finds a series' items, and goes to the store only when it leaves a run.
type cursor struct {
	series series
	run
	// One that goes backward keeps the runs before its own, since a run may hold a single item.
	backward bool
	earlier  []run
}

// About how much a backward cursor reads at once.
const (
	readBackItems = 512
	readBackBytes = 256 << 10
)

// itemAt returns the item at an offset, or nil.
func (s *source) itemAt(c *cursor, offset uint64) []byte {
	if c.backward && !c.holds(offset) {
		s.stepBack(c, offset)
	}
	if !c.holds(offset) {
		s.runs(c.series, offset, func(r run) bool {
			c.run = r
			return false
		})
	}
	if items := c.from(offset); items != nil {
		return items[0]
	}
	return nil
}

// stepBack looks for an offset's run among the earlier ones. The store reads only forward, so it
// guesses from the run it is leaving how far back to begin, and gives up if that proves too far.
func (s *source) stepBack(c *cursor, offset uint64) {
	if len(c.earlier) == 0 && len(c.items) > 0 {
		reach, read := uint64(min(readBackItems, readBackBytes*len(c.items)/c.size)), 0
		s.runs(c.series, offset-min(offset, reach), func(r run) bool {
			c.earlier, read = append(c.earlier, r), read+r.size
			return r.first+uint64(len(r.items)) <= offset && read < 4*readBackBytes
		})
	}
	for n := len(c.earlier); n > 0 && !c.holds(offset); n-- {
		c.run, c.earlier = c.earlier[n-1], c.earlier[:n-1]
	}
}

// tail is the run that is being added to, which the store does not have yet.
type tail struct {
	series series
	last   uint64
	bytes  []byte
}

// tails are those of a shard's three series. All are stored by the end of a change.
type tails struct{ outbox, inbox, undo tail }

// logStore stores the outbox, the inbox and the undos in runs, and trims them.
type logStore struct {
	tails tails
}

func (l *logStore) add(c *change, t *tail, offset uint64, item []byte) {
	if offset != t.last+1 || len(t.bytes)+len(item) > runBytes {
		l.storeRun(c, t)
	}
	c.written += len(item)
	t.last, t.bytes = offset, append(binary.AppendUvarint(t.bytes, uint64(len(item))), item...)
}

func (l *logStore) storeRun(c *change, t *tail) {
	if len(t.bytes) > 0 {
		c.set(t.series.appendKey(c.keyRoom[:0], t.last), t.bytes)
	}
	if t.bytes = t.bytes[:0]; cap(t.bytes) > 2*runBytes {
		t.bytes = nil
	}
}

// storeRuns must come before a change reads a series, or drops from one.
func (l *logStore) storeRuns(c *change) {
	t := &l.tails
	l.storeRun(c, &t.outbox)
	l.storeRun(c, &t.inbox)
	l.storeRun(c, &t.undo)
}

// drop removes the runs that end after one offset and no later than another.
func (l *logStore) drop(c *change, from series, after, through uint64) {
	l.storeRuns(c)
	c.deleteRange(from.key(after+1), from.key(through+1))
}
