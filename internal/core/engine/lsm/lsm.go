// Package lsm is the engine on Pebble. All spaces share one database, which is only ever given whole tables.
package lsm

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"tidewell.dev/homeport/internal/core/engine"
)

// usualSublevels is how many files may overlap at the top level before they are compacted. Each costs
// a read one more filter to look in, and spares a rewrite of the level beneath.
const usualSublevels = 6

type store struct {
	db      *pebble.DB
	options *pebble.Options
	scratch string
	tables  atomic.Uint64

	mu      sync.Mutex
	damaged []engine.Damage
}

// Open is an engine.Opener.
func Open(c engine.Config) (engine.Engine, error) {
	s := &store{options: options(c), scratch: c.ScratchDir}
	s.options.EventListener = &pebble.EventListener{
		DataCorruption: s.noteDamage,
		BackgroundError: func(err error) {
			if !pebble.IsCorruptionError(err) {
				c.Log.Error("the store's background work failed", "error", err)
			}
		},
	}
	s.options.EnsureDefaults()
	var err error
	if s.db, err = openPebble(c.Dir, s.options, c.Log); err == nil {
		return s, nil
	}
	// Pebble does not mark every kind of damage as such: a file may be missing, or fail to parse. What
	// is certainly not damage is a refusal by the operating system.
	if errno, refused := errors.AsType[syscall.Errno](err); !refused || errno == syscall.ENOENT {
		err = fmt.Errorf("%w: %w", engine.ErrDamaged, err)
	}
	return nil, err
}

func options(c engine.Config) *pebble.Options {
	o := &pebble.Options{
		FS:                 c.FS,
		Logger:             logger(c),
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          max(c.MemoryBytes, 1<<20),
		DisableWAL:         true,
		// Pebble counts a sublevel twice.
		L0CompactionThreshold: 2 * usualSublevels,
		// A write stall stops every group on the node. Pressure holds writers back long before.
		L0StopWritesThreshold: 1000,
		// With this much, a store of 5 GB has one level between the first and the last, and not two.
		LBaseMaxBytes:              max(8*c.UnsavedBytes, 64<<20),
		MaxOpenFiles:               4096,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
	}
	o.TargetFileSizes[0] = 8 << 20
	o.Experimental.ReadSamplingMultiplier = -1 // reads never cause compactions
	o.Experimental.SpanPolicyFunc = spanPolicy
	for i := range o.Levels {
		o.Levels[i].BlockSize = 4 << 10
		o.Levels[i].IndexBlockSize = 124 << 10
		o.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
	}
	// State machines compress their values once. Blocks would be compressed again by every compaction.
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return o
}

func (s *store) Spaces() (ids []engine.SpaceID, err error) {
	it, err := s.db.NewIter(nil)
	if err != nil {
		return nil, marked(err)
	}
	for ok := it.First(); ok; ok = it.SeekGE(ids[len(ids)-1].Span().End) {
		ids = append(ids, engine.SpaceOf(it.Key()))
	}
	return ids, marked(it.Close())
}

func (s *store) Space(id engine.SpaceID) engine.Space {
	return &space{reader{s.db}, s, pebble.KeyRange(id.Span())}
}

func (s *store) Stats() engine.Stats {
	m := s.db.Metrics()
	// Pebble compacts by how many tables of the top level lie over any one key. Its count of sublevels
	// can be far more, and stay so: keys that come in order leave a staircase.
	depth := min(int(m.Levels[0].Sublevels), int(math.Round(m.Levels[0].FillFactor*usualSublevels)))
	stats := engine.Stats{Debt: max(0, depth-usualSublevels), Busy: m.Compact.NumInProgress > 0}
	for _, level := range m.Levels {
		stats.WrittenBytes += level.TableBytesIngested + level.TableBytesCompacted
	}
	return stats
}

func (s *store) Close() error { return s.db.Close() }

func (s *store) noteDamage(info pebble.DataCorruptionInfo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.ContainsFunc(s.damaged, func(known engine.Damage) bool { return known.File == info.Path }) {
		keys := engine.Range{Start: info.Bounds.Start, End: append(slices.Clone(info.Bounds.End.Key), 0)}
		s.damaged = append(s.damaged, engine.Damage{File: info.Path, Keys: keys, Err: info.Details})
	}
}

func (s *store) TakeDamage() []engine.Damage {
	s.mu.Lock()
	defer s.mu.Unlock()
	damaged := s.damaged
	s.damaged = nil
	return damaged
}

// marked makes what Pebble calls corruption an engine.ErrDamaged.
func marked(err error) error {
	if err != nil && pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", engine.ErrDamaged, err)
	}
	return err
}

type logger engine.Config

func (l logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, args ...any) {
	l.Log.Error("store: " + fmt.Sprintf(format, args...))
}

func (l logger) Fatalf(format string, args ...any) {
	err := errors.New("store: " + fmt.Sprintf(format, args...))
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			err = errors.Join(err, cause)
		}
	}
	l.Fail(err)
}
