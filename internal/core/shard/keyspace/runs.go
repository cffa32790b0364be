package keyspace

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The logs and the undo are series: items numbered by offset, added at one end and dropped at the other.
// The store charges by the key, so a series is kept in runs. A run is consecutive items, each after its
// length, under the offset of the last. So the first key at or after an offset holds that offset's
// item, and the last key is the series' end.
//
// Where a run ends depends on what a replica happened to apply together, and a run goes only with its last
// item. So replicas differ in their runs, and in how many dropped items they still hold. Neither may show.

// RunBytes ends a run. To read one item is to read this much.
const RunBytes = 16 << 10

// Series is what the keys of its runs start with.
type Series []byte

func (s Series) Key(offset uint64) []byte {
	return s.AppendKey(make([]byte, 0, len(s)+8), offset)
}

func (s Series) AppendKey(b []byte, offset uint64) []byte {
	return binary.BigEndian.AppendUint64(append(b, s...), offset)
}

// Run is a stored run, taken apart.
type Run struct {
	First uint64
	Items [][]byte
	size  int // as stored
}

// ParseRun keeps the value. One that is damaged gives no items.
func ParseRun(last uint64, value []byte) (r Run) {
	r.size = len(value)
	for len(value) > 0 {
		var size uint64
		value = Uvarints(value, &size)
		if value == nil || size > uint64(len(value)) {
			return Run{}
		}
		if size == 0 && len(value) > 0 && value[0] == 0 {
			return Run{} // Zeroed remains would pass for thousands of empty items, and a search would look for each.
		}
		r.Items, value = append(r.Items, value[:size:size]), value[size:]
	}
	r.First = last + 1 - uint64(len(r.Items))
	return r
}

func (r Run) Holds(offset uint64) bool { return offset-r.First < uint64(len(r.Items)) }

// From returns the items from an offset on, or none if the run does not hold it.
func (r Run) From(offset uint64) [][]byte {
	if !r.Holds(offset) {
		return nil
	}
	return r.Items[offset-r.First:]
}

// Runs visits a series' runs from the one that would hold an offset, until visit returns false.
func (s *Source) Runs(in Series, offset uint64, visit func(Run) bool) {
	s.Scan(in.Key(offset), in.Key(math.MaxUint64), func(key, value []byte) bool {
		return visit(ParseRun(OffsetOf(key), bytes.Clone(value)))
	})
}

// End returns the offset of a series' last item, which is known to be at least so much.
func (s *Source) End(of Series, least uint64) uint64 {
	s.Check(storage.ScanPastDamage(s.From, of.Key(least), of.Key(math.MaxUint64), func(key, _ []byte, _ *engine.Damage) bool {
		least = OffsetOf(key)
		return true
	}))
	return least
}

// Cursor finds a series' items, and goes to the store only when it leaves a run.
type Cursor struct {
	Series Series
	Run
	// One that goes backward keeps the runs before its own, since a run may hold a single item.
	Backward bool
	earlier  []Run
}

// About how much a backward cursor reads at once.
const (
	readBackItems = 512
	ReadBackBytes = 256 << 10
)

// ItemAt returns the item at an offset, or nil.
func (s *Source) ItemAt(c *Cursor, offset uint64) []byte {
	if c.Backward && !c.Holds(offset) {
		s.stepBack(c, offset)
	}
	if !c.Holds(offset) {
		s.Runs(c.Series, offset, func(r Run) bool {
			c.Run = r
			return false
		})
	}
	if items := c.From(offset); items != nil {
		return items[0]
	}
	return nil
}

// stepBack looks for an offset's run among the earlier ones. The store reads only forward, so it
// guesses from the run it is leaving how far back to begin, and gives up if that proves too far.
func (s *Source) stepBack(c *Cursor, offset uint64) {
	if len(c.earlier) == 0 && len(c.Items) > 0 {
		reach, read := uint64(min(readBackItems, ReadBackBytes*len(c.Items)/c.size)), 0
		s.Runs(c.Series, offset-min(offset, reach), func(r Run) bool {
			c.earlier, read = append(c.earlier, r), read+r.size
			return r.First+uint64(len(r.Items)) <= offset && read < 4*ReadBackBytes
		})
	}
	for n := len(c.earlier); n > 0 && !c.Holds(offset); n-- {
		c.Run, c.earlier = c.earlier[n-1], c.earlier[:n-1]
	}
}

// RebuildRun returns a run of a series' items that ends at an offset and has at least so many bytes, or nil.
func (s *Source) RebuildRun(in Series, last uint64, size int) []byte {
	var pieces [][]byte
	for c, offset := (Cursor{Series: in}), last; size > 0; offset-- {
		item := s.ItemAt(&c, offset)
		if item == nil {
			return nil
		}
		length := binary.AppendUvarint(nil, uint64(len(item)))
		pieces, size = append(pieces, item, length), size-len(length)-len(item)
	}
	slices.Reverse(pieces)
	return bytes.Join(pieces, nil)
}

// Log returns the series of a region's entries: the outbox there, and the inbox in the other region.
func (k Keys) Log(origin pb.Region) Series {
	return k.Start(schema.EastLog+schema.Table(origin-pb.East), 0)
}

func (k Keys) Undos() Series { return k.Start(schema.Undo, 0) }

// OffsetOf reads the offset that ends a run's key.
func OffsetOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// IsRun reports whether a portable key is that of a run, in any series.
func IsRun(portable []byte) bool {
	return len(portable) == 1+8 &&
		slices.Contains([]schema.Table{schema.EastLog, schema.WestLog, schema.Undo}, TableOf(portable))
}
