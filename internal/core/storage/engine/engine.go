// Package engine has what a node's store and its users say to each other: keys, ranges, changes, damage and
// settings. The store itself is package segments.
package engine

import (
	"iter"
	"log/slog"
	"time"

	"tidewell.dev/homeport/internal/vfs"
)

// Config says where an engine keeps its files and what it may use.
type Config struct {
	FS vfs.FS
	// Dir exists, and is the engine's alone.
	Dir string
	// MemoryBytes is what the engine may keep resident, but for HotBytes, which it leaves to the table of hot values.
	MemoryBytes, HotBytes int64
	// UnsavedBytes is about how much all spaces together change before one of them is saved.
	UnsavedBytes int64
	Log          *slog.Logger
	// Wall, if set, reads the calendar. It may be wrong, and only decides when old files are written anew.
	Wall func() time.Time
	// NewJob, if set, paces background work. The job calls rest every few microseconds of its work, and may be made to
	// sleep there.
	NewJob func() (rest func())
	// Spare, if set, returns how many more bytes of the disk a compaction may take. It is called from any goroutine.
	Spare func() int64
	// Saved lists spaces that are known to have been saved. If only some files of one are left, it is damaged, and not
	// an unfinished first save.
	Saved []SpaceID
	// Labelled, if set, names the keys whose values can be found without the index. Secret seals their labels, and is
	// the same at every start.
	Labelled func(key []byte) bool
	Secret   uint64
	// ContentBytes, if set, measures what a labelled value holds. The index keeps that, in case the value is lost.
	ContentBytes func(key, value []byte) uint32
	// Flags, if set, is shown the values of keys of at most four bytes as they are saved. One of those may decide
	// whether every page of its space's index has a flag from then on. That key must be the first of its space.
	Flags func(key, value []byte) (flagged, decides bool)
}

// Stats say how an engine is coping.
type Stats struct {
	// Debt is how far background work is behind: zero while it keeps up, and StrainedDebt or more
	// when all that can wait should.
	Debt int
	// CompactionDue says that there is work for Compact.
	CompactionDue bool
	// WrittenBytes counts what was written to files since the engine was opened.
	WrittenBytes uint64
	// LiveBytes is what a copy of each space would take on a disk.
	LiveBytes map[SpaceID]uint64
}

// StrainedDebt is the Debt from which an engine counts as being behind.
const StrainedDebt = 10

// Changes are what a replica has done between two checkpoints. Their bytes never change.
type Changes struct {
	// Dropped are deleted before any of the Pairs is set. They are in order, and none touches the next.
	Dropped []Range
	// Pairs yields each changed key once and in order, with nil for the value of one that is deleted.
	// Save must go through them all.
	Pairs iter.Seq2[[]byte, []byte]
	// Touches reports whether any of those keys lies in a range, and is asked of ranges in order. Nil says that one may.
	Touches func(Range) bool
	// Bytes is about how much memory the Pairs take.
	Bytes int
	// Cold are ranges whose values will probably not be read.
	Cold []Range
}
