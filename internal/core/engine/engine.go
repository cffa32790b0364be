// Package engine says what a node needs of the files that hold its replicas' keys. It lies beneath the
// layers of package keyspace, so an engine needs no log and no memtable of its own: it is given
// changes sorted and in bulk, seconds apart, and Raft's log has whatever it was not given yet.
//
// An engine's methods block, and are safe from any goroutine unless they say otherwise. Package
// segments is the implementation, and enginetest holds it to what is promised here.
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
	// MemoryBytes is what the engine may keep resident.
	MemoryBytes int64
	// UnsavedBytes is about how much all spaces together change before one of them is saved.
	UnsavedBytes int64
	Log          *slog.Logger
	// Wall, if set, reads the calendar. It may be wrong, and only decides when old files are written anew.
	Wall func() time.Time
	// NewJob, if set, paces background work. The job calls rest every few microseconds of its work, and may be made to sleep there.
	NewJob func() (rest func())
	// Saved lists spaces that are known to have been saved. If only some files of one are left, it is damaged, and not an unfinished first save.
	Saved []SpaceID
}

// Opener opens an engine's folder, which may be empty. Damage does not make it fail, and makes it delete nothing.
type Opener func(Config) (Engine, error)

// Engine holds all of a node's spaces.
type Engine interface {
	// Spaces lists, in order, the spaces that have keys.
	Spaces() ([]SpaceID, error)
	// Space returns a space, which is empty if nothing was ever saved in it. It does not block.
	Space(SpaceID) Space
	Stats() Stats
	// Compact does a fraction of a second's work to reclaim room on the disk, and reports whether there may be more.
	// An engine starts no work of its own. Calls never overlap. After a failure the spaces hold what they did before.
	Compact() (more bool, err error)
	// Close comes after every view and iterator is closed, and nothing comes after it.
	Close() error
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

// Reader reads a space's keys.
type Reader interface {
	// Get returns a copy of a key's value, in the buffer if that is large enough. It returns nil only
	// if the key is missing.
	Get(key, buffer []byte) ([]byte, error)
	// Iterate returns an iterator over a range that is not empty, as it is at one moment. The range's
	// bytes must not change until the iterator is closed, which should be soon.
	Iterate(Range) (Iterator, error)
}

// Space is one replica's keys. Calls of Save and Replace never overlap. Readers may run meanwhile, and
// see a Save whole or not at all.
type Space interface {
	Reader
	// View returns the space as it is now, for as long as minutes.
	View() View
	// Save makes changes atomically and durably.
	Save(Changes) error
	// Damage lists what reads have failed on, in order of key, until Repair or Replace. It does not block.
	Damage() []*Damage
	// Repair is given a value or nil for each of some damage. It saves those that have the checksum of what the
	// key holds now, and forgets damage that is no longer there. So it never changes what the space holds,
	// whatever it is given, and it may overlap any other call.
	Repair(damage []*Damage, values [][]byte) error
	// NewBuilder begins other contents for the space. It does not block.
	NewBuilder() Builder
	// Replace swaps the space's keys for those of a finished builder, or for none if that is nil,
	// atomically and durably. It succeeds however damaged the old keys are. A view or an iterator
	// from before it may from then on fail or lack keys, and must still be closed.
	Replace(Builder) error
}

// View is a space at one moment.
type View interface {
	Reader
	Close()
}

// Iterator goes through a range in either direction, on one goroutine. It starts at no key. Each move
// reports whether it has reached a key, and Next and Prev may be called only from a key.
type Iterator interface {
	First() bool
	Last() bool
	// SeekGE moves to the first key that is not less than this one, and SeekLT to the last that is less.
	SeekGE(key []byte) bool
	SeekLT(key []byte) bool
	Next() bool
	Prev() bool
	// Key and Value lend their bytes until the next move.
	Key() []byte
	Value() ([]byte, error)
	// Error tells a move that failed from one that reached the end.
	Error() error
	Close() error
}

// Changes are what a replica has done between two checkpoints. Their bytes never change.
type Changes struct {
	// Dropped are deleted before any of the Pairs is set. They are in order, and none touches the next.
	Dropped []Range
	// Pairs yields each changed key once and in order, with nil for the value of one that is deleted.
	// Save must go through them all, and may do so more than once.
	Pairs iter.Seq2[[]byte, []byte]
	// Bytes is about how much memory the Pairs take.
	Bytes int
}

// Builder writes a space's next contents, on one goroutine at a time. It keeps the first error.
type Builder interface {
	// Set copies a key, which must be greater than the last, and its value.
	Set(key, value []byte)
	// SetDamaged is Set for a value of which only the checksum is left. Reads of it fail until it is repaired.
	SetDamaged(key []byte, sum Checksum)
	// Pause ends a run of calls to Set, and returns the first error so far.
	Pause() error
	// Finish comes before Replace.
	Finish() error
	// Discard removes what was written, in place of Replace or after one that failed.
	Discard() error
}
