package segments

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
)

// Store holds all of a node's spaces.
type Store struct {
	fs     vfs.FS
	dir    string
	log    *slog.Logger
	tuning tuning
	newJob func() (rest func())
	wall   func() time.Time
	// labelled, contentBytes and secret are for label.go.
	labelled     func(key []byte) bool
	contentBytes func(key, value []byte) uint32
	secret       uint64
	// flags is for flag.go.
	flags func(key, value []byte) (flagged, decides bool)

	// gatherer may be nil.
	gatherer vfs.Gatherer

	cache   cache
	written atomic.Uint64
	// spare is as in engine.Config, and compacted is the part of written that compactions wrote.
	spare     func() int64
	compacted atomic.Int64
	// damageMet is what DamageMet returns.
	damageMet atomic.Uint64
	// newDamage says that a segment has failed since the last scrub of all spaces began.
	newDamage atomic.Bool
	steps     int // of Compact
	// scrubFailed says that the last step of a scrub found damage.
	scrubFailed bool

	mu     sync.Mutex
	spaces map[engine.SpaceID]*Space
}

// tuning has the sizes that are smaller on a simulated node, so that its few keys split pages and are compacted too.
type tuning struct {
	// A page is split when it has more than pageBytes and at least pageRuns. The manifest lists every page, so
	// those with long keys must not have too few.
	pageBytes, pageRuns int
	// largeBytes of values are worth a segment of their own.
	largeBytes int
	// stepBytes ends a step of a sweep, which the space's checkpoints have to wait for.
	stepBytes int
	// spareBytes of garbage in a space are never worth a compaction.
	spareBytes int64
}

func tuningFor(c engine.Config) tuning {
	pageBytes := int(min(max(c.MemoryBytes/1024, 256), 18<<10))
	return tuning{
		pageBytes: pageBytes, pageRuns: max(pageBytes/1536, 3),
		largeBytes: int(min(c.UnsavedBytes/8, 256<<10)), stepBytes: int(min(c.UnsavedBytes, 6<<20)),
		spareBytes: c.UnsavedBytes / 8,
	}
}

// Open opens a store's folder, which may be empty. Damage does not make it fail, and makes it delete nothing.
// It reads the manifests, and the segments only of a space that has lost both.
func Open(c engine.Config) (*Store, error) {
	st := &Store{
		fs: c.FS, dir: c.Dir, log: c.Log, tuning: tuningFor(c), newJob: c.NewJob, wall: c.Wall,
		spaces: map[engine.SpaceID]*Space{},
	}
	st.labelled, st.secret = c.Labelled, c.Secret
	st.contentBytes = c.ContentBytes
	st.flags, st.gatherer = c.Flags, c.FS.Gatherer()
	st.cache.room = c.MemoryBytes - c.HotBytes
	st.spare = c.Spare
	if st.spare == nil {
		st.spare = func() int64 { return math.MaxInt64 }
	}
	if st.wall == nil {
		st.wall = func() time.Time { return time.Time{} }
	}
	names, err := c.FS.List(c.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	wrong := st.load(names)
	for _, id := range c.Saved {
		isSegment := func(name string) bool { return strings.HasPrefix(name, fmt.Sprintf("%d-", id)) }
		if st.spaces[id] == nil && slices.ContainsFunc(names, isSegment) {
			wrong[id] = st.Space(id).load(names) // which finds that neither manifest can be read
		}
	}
	// The last process may have died just after it renamed a manifest. If that were not made durable before the
	// segments that only the old one names are removed, a power loss could bring the old one back without them.
	if err := durable.SyncFolder(c.FS, c.Dir); err != nil {
		return nil, errors.Join(err, st.Close())
	}
	for _, id := range slices.Sorted(maps.Keys(wrong)) {
		for _, manifest := range wrong[id] {
			if err := st.Space(id).rewrite(manifest); err != nil {
				return nil, errors.Join(err, st.Close())
			}
		}
	}
	if err := st.removeUnnamed(names); err != nil {
		return nil, errors.Join(err, st.Close())
	}
	return st, nil
}

// NewJob begins a piece of background work. It does not block.
func (st *Store) NewJob() *engine.Job {
	if st.newJob == nil {
		return &engine.Job{}
	}
	return &engine.Job{Pace: st.newJob()}
}

// load opens every space that has a manifest, and returns the manifests that must be written again.
func (st *Store) load(names []string) map[engine.SpaceID][]string {
	wrong := map[engine.SpaceID][]string{}
	for _, name := range names {
		var id engine.SpaceID
		name = strings.TrimSuffix(name, mirrorSuffix)
		if _, err := fmt.Sscanf(name, manifestName, &id); err != nil || name != fmt.Sprintf(manifestName, id) ||
			st.spaces[id] != nil {
			continue
		}
		wrong[id] = st.Space(id).load(names)
	}
	return wrong
}

// removeUnnamed removes what a crash left of drafts, and of segments that were about to be deleted. It spares every
// segment of a space whose manifests cannot be read, since the next start may be able to read them.
func (st *Store) removeUnnamed(names []string) error {
	var named []string
	for _, s := range st.allSpaces() {
		v := s.current.Load()
		if v.unreadable != nil {
			s.keepStrays(names)
		}
		named = append(named, s.manifestPaths()...)
		for _, number := range slices.AppendSeq(slices.Clone(s.strays), maps.Keys(v.segments)) {
			named = append(named, s.segmentPaths(number, true)...)
		}
	}
	slices.Sort(named)
	for _, name := range names {
		path := filepath.Join(st.dir, name)
		if _, found := slices.BinarySearch(named, path); !found {
			if err := st.fs.RemoveAll(path); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Space) keepStrays(names []string) {
	s.strays = s.segmentsAmong(names)
	for _, number := range s.strays {
		s.lastSegment.Store(number)
	}
}

// segmentsAmong returns, in order, the space's segments that have a file or a mirror among some names.
func (s *Space) segmentsAmong(names []string) (found []uint64) {
	for _, name := range names {
		var id engine.SpaceID
		var number uint64
		if _, err := fmt.Sscanf(name, segmentName, &id, &number); err == nil && id == s.id {
			found = append(found, number)
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

// Space returns a space, which is empty if nothing was ever saved in it. It does not block.
func (st *Store) Space(id engine.SpaceID) *Space {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.spaces[id] == nil {
		s := &Space{store: st, id: id, deleted: map[uint64]file{}}
		s.damage.reset()
		s.current.Store(emptyVersion(s))
		st.spaces[id] = s
	}
	return st.spaces[id]
}

// allSpaces returns them in order, so that a simulated run can be replayed.
func (st *Store) allSpaces() (spaces []*Space) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(st.spaces)) {
		spaces = append(spaces, st.spaces[id])
	}
	return spaces
}

// Spaces lists, in order, the spaces that have keys.
func (st *Store) Spaces() (ids []engine.SpaceID, _ error) {
	for _, s := range st.allSpaces() {
		if !s.current.Load().empty() {
			ids = append(ids, s.id)
		}
	}
	return ids, nil
}

// Close comes after every view and iterator is closed, and nothing comes after it.
func (st *Store) Close() (err error) {
	for _, s := range st.allSpaces() {
		s.older = nil
		s.closeDeleted(&engine.Job{})
		err = errors.Join(err, s.current.Load().closeFiles())
	}
	return err
}
