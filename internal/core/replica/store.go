package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"tidewell.dev/homeport/internal/core/keyspace"
	"tidewell.dev/homeport/internal/core/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// store is the Pebble database that holds every copy's state. It is only ever given whole tables.
type store struct {
	*keyspace.Store
	db *pebble.DB

	mu      sync.Mutex
	damaged []pebble.DataCorruptionInfo // found on any goroutine, dealt with on the loop
}

func openStore(m machine.Machine, f *folder, c Config) (*store, error) {
	s, options := &store{}, storeOptions(c.MemoryBytes)
	options.FS = f.fs
	options.Logger = pebbleLogger{m, c.Dir}
	options.EventListener = &pebble.EventListener{
		DataCorruption: s.noteDamage,
		BackgroundError: func(err error) {
			if !pebble.IsCorruptionError(err) {
				m.Log().Error("the store's background work failed", "error", err)
			}
		},
	}
	options.EnsureDefaults()
	var err error
	s.db, err = openPebble(f.path(storeFolder), options, m.Log())
	// Pebble does not mark every kind of damage as such: a file may be missing, or fail to parse. What
	// is certainly not damage is a refusal by the operating system.
	if errno, refused := errors.AsType[syscall.Errno](err); err != nil && (!refused || errno == syscall.ENOENT) {
		err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	s.Store = keyspace.NewStore(s.db, options, f.path(incomingFolder), c.CacheBytes, m.Self().Life)
	return s, err
}

func storeOptions(memoryBytes int64) *pebble.Options {
	o := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          max(memoryBytes-2*int64(unsavedShare(memoryBytes)), 1<<20),
		DisableWAL:         true,
		// Pebble counts a sublevel twice.
		L0CompactionThreshold: 2 * usualSublevels,
		// A write stall stops every group on the node. Pressure holds writers back long before.
		L0StopWritesThreshold: 1000,
		// With this much, a store of 5 GB has one level between the first and the last, and not two.
		LBaseMaxBytes:              max(8*int64(unsavedShare(memoryBytes)), 64<<20),
		MaxOpenFiles:               4096,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
	}
	o.TargetFileSizes[0] = 8 << 20
	o.Experimental.ReadSamplingMultiplier = -1 // reads never cause compactions
	o.Experimental.SpanPolicyFunc = keyspace.SpanPolicy
	for i := range o.Levels {
		o.Levels[i].BlockSize = 4 << 10
		o.Levels[i].IndexBlockSize = 124 << 10
		o.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
	}
	// State machines compress their values once. Blocks would be compressed again by every compaction.
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return o
}

// depth returns how many tables of the top level lie over any one key, which is what Pebble compacts by.
// Its count of sublevels can be far more, and stay so: keys that come in order leave a staircase.
func (s *store) depth() int {
	top := s.Metrics().Levels[0]
	return min(int(top.Sublevels), int(math.Round(top.FillFactor*usualSublevels)))
}

// appliedStates finds every group that has state in the store.
func (s *store) appliedStates() (states map[GroupID]*replicapb.Applied, err error) {
	it, err := s.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()

	states = map[GroupID]*replicapb.Applied{}
	for ok := it.First(); ok; {
		id := GroupID(binary.BigEndian.Uint16(it.Key()))
		states[id] = &replicapb.Applied{}
		if err := states[id].UnmarshalVT(it.Value()); err != nil || string(it.Key()) != string(id.appliedKey()) {
			return nil, fmt.Errorf("%w: group %d has state but no applied index", errDamaged, id)
		}
		ok = it.SeekGE(id.span().End)
	}
	return states, nil
}

func (s *store) noteDamage(info pebble.DataCorruptionInfo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, known := range s.damaged {
		if known.Path == info.Path {
			return
		}
	}
	s.damaged = append(s.damaged, info)
}

func (s *store) takeDamage() []pebble.DataCorruptionInfo {
	s.mu.Lock()
	defer s.mu.Unlock()
	damaged := s.damaged
	s.damaged = nil
	return damaged
}

type pebbleLogger struct {
	m   machine.Machine
	dir string
}

func (l pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.m.Log().Error("store: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) {
	err := errors.New("store: " + fmt.Sprintf(format, args...))
	for _, arg := range args {
		if cause, ok := arg.(error); ok && noRoom(cause) {
			err = explain(cause, l.dir)
		}
	}
	l.m.Fail(err)
}
