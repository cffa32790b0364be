// Package btree is the engine on bbolt: a B+tree for each space, in a mapped file of its own.
//
// It adds what bbolt lacks for this job: checksums (read.go), commits that are small although a Save is
// atomic (save.go), a bound on the resident part of the mappings (resident.go), and a way to run on a
// simulated disk (file.go).
package btree

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/engine"
	"tidewell.dev/homeport/internal/core/replica/durable"
)

const fileName = "%04x.tree"

type store struct {
	engine.Config
	simulated bool
	drafts    atomic.Uint64
	written   atomic.Uint64
	stop      chan struct{}
	trimming  sync.WaitGroup

	mu      sync.Mutex
	spaces  map[engine.SpaceID]*space
	damaged []engine.Damage
}

// Open is an engine.Opener.
func Open(c engine.Config) (_ engine.Engine, err error) {
	s := &store{Config: c, spaces: map[engine.SpaceID]*space{}, stop: make(chan struct{})}
	if s.simulated, err = isSimulated(c.FS, c.Dir); err != nil {
		return nil, err
	}
	names, err := c.FS.List(c.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		var id engine.SpaceID
		if _, err := fmt.Sscanf(name, fileName, &id); err != nil || name != fmt.Sprintf(fileName, id) {
			continue
		}
		if err := s.space(id).load(); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	if !s.simulated {
		s.trimming.Go(s.boundResident)
	}
	return s, nil
}

func (s *store) Space(id engine.SpaceID) engine.Space { return s.space(id) }

func (s *store) space(id engine.SpaceID) *space {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spaces[id] == nil {
		s.spaces[id] = &space{store: s, id: id, path: s.FS.PathJoin(s.Dir, fmt.Sprintf(fileName, id))}
	}
	return s.spaces[id]
}

func (s *store) all() (spaces []*space) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.spaces)) {
		spaces = append(spaces, s.spaces[id])
	}
	return spaces
}

func (s *store) Spaces() (ids []engine.SpaceID, err error) {
	for _, space := range s.all() {
		it := space.acquire().iterate(space.id.Span())
		if it.First() {
			ids = append(ids, space.id)
		}
		err = errors.Join(err, it.Error(), it.Close())
	}
	return ids, err
}

func (s *store) TakeDamage() []engine.Damage {
	s.mu.Lock()
	defer s.mu.Unlock()
	damaged := s.damaged
	s.damaged = nil
	return damaged
}

func (s *store) Stats() engine.Stats { return engine.Stats{WrittenBytes: s.written.Load()} }

func (s *store) Close() error {
	close(s.stop)
	s.trimming.Wait()
	for _, space := range s.all() {
		_ = space.adopt(nil) // only a file can fail to be adopted
	}
	return nil
}

// space has no file while it is empty.
type space struct {
	store *store
	id    engine.SpaceID
	path  string
	file  *file // the writer's

	mu      sync.Mutex
	current *view
}

// load opens the file, and finishes a Save that a crash interrupted.
func (s *space) load() error {
	f, err := s.store.openFile(s.path)
	if err != nil {
		return err
	}
	s.file = f
	if err := s.drain(); err != nil {
		return err
	}
	return s.publish()
}

// publish has readers see the file as it is now. They share one transaction, since bbolt takes two locks to begin each.
func (s *space) publish() (err error) {
	var next *view
	if s.file != nil {
		if next, err = newView(s, s.file); err != nil {
			return err
		}
	}
	s.mu.Lock()
	old := s.current
	s.current = next
	s.mu.Unlock()
	old.Close()
	return nil
}

// adopt changes the space's file for another, or for none.
func (s *space) adopt(f *file) error {
	if s.file != nil {
		defer s.file.release()
	}
	s.file = f
	return s.publish()
}

func (s *space) acquire() *view {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current != nil {
		s.current.users.Add(1)
	}
	return s.current
}

func (s *space) View() engine.View { return s.acquire() }

func (s *space) Get(key, buffer []byte) ([]byte, error) {
	v := s.acquire()
	defer v.Close()
	return v.Get(key, buffer)
}

func (s *space) Iterate(keys engine.Range) (engine.Iterator, error) {
	return s.acquire().iterate(keys), nil
}

func (s *space) Replace(with engine.Builder) (err error) {
	var f *file
	if with != nil {
		f, err = with.(*builder).moveTo(s.path)
	} else if s.file != nil {
		err = s.store.FS.Remove(s.path)
	}
	if err != nil {
		return err
	}
	return errors.Join(durable.SyncFolder(s.store.FS, s.store.Dir), s.adopt(f))
}

// damage reports that the space's file is not as it was written.
func (s *space) damage(cause any) error {
	err := fmt.Errorf("%w: %s: %v", engine.ErrDamaged, s.path, cause)
	s.store.mu.Lock()
	defer s.store.mu.Unlock()
	if !slices.ContainsFunc(s.store.damaged, func(d engine.Damage) bool { return d.File == s.path }) {
		s.store.damaged = append(s.store.damaged, engine.Damage{File: s.path, Keys: s.id.Span(), Err: err})
	}
	return err
}
