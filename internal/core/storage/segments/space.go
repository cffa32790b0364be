package segments

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
)

// Reader reads a Space, or a View of one.
type Reader interface {
	// Get appends a key's value to a buffer. It returns nil only if the key is missing.
	Get(key, to []byte) ([]byte, error)
	// Iterate returns an iterator over a range that is not empty, as it is at one moment. The range's
	// bytes must not change until the iterator is closed, which should be soon.
	Iterate(engine.Range) (*Iterator, error)
}

// Space is one replica's keys. Calls of Save and Replace never overlap. Readers may run meanwhile, and
// see a Save whole or not at all.
type Space struct {
	store       *Store
	id          engine.SpaceID
	current     atomic.Pointer[version]
	lastSegment atomic.Uint64
	// unchecked is the highest segment that was there at the start and has not been scrubbed since, or zero.
	unchecked atomic.Uint64
	// readBackThrough is the highest segment that ReadBack has checked, or that was there at the start.
	readBackThrough atomic.Uint64
	// purgedThrough is the highest segment that is to be emptied however full it is. See purge.go.
	purgedThrough atomic.Uint64
	damage        damageList
	// deletedMirrors has the open mirrors of the segments in deleted, by number.
	deletedMirrors sync.Map
	// forgettings is for forget.go.
	forgettings atomic.Uint32

	// changing is held by whoever makes the next version, and guards all that follows.
	changing sync.Mutex
	sweep    *sweep
	// older are the versions that may still have readers, and deleted are their files that the current one lacks.
	older   []*version
	deleted map[uint64]file
	// strays are the segments that were found beside manifests that could not be read. They are kept until Replace.
	strays []uint64
	// lingeringBytes is the size of those, for whoever lacks the lock.
	lingeringBytes atomic.Int64
}

// pin returns the current version, which the caller must close. Whoever replaces a version looks at its
// readers afterwards. So either that sees this reader, or this reader sees the replacement and tries again.
func (s *Space) pin() *version {
	for {
		v := s.current.Load()
		v.readers.Add(1)
		if s.current.Load() == v {
			return v
		}
		v.Close()
	}
}

// View is a Reader of a space at one moment. It must be closed.
type View struct{ *version }

// View returns the space as it is now, for as long as minutes.
func (s *Space) View() View { return View{s.pin()} }

// Get implements Reader, as does Iterate.
func (s *Space) Get(key, to []byte) ([]byte, error) {
	v := s.pin()
	defer v.Close()
	return v.Get(key, to)
}

func (s *Space) Iterate(within engine.Range) (*Iterator, error) {
	v := s.pin()
	defer v.Close()
	return v.Iterate(within)
}

// NewBuilder begins other contents for the space, and does not block. The builder never rests, since a snapshot's
// sender sets its pace.
func (s *Space) NewBuilder() *Builder {
	return &Builder{draft: newDraft(emptyVersion(s), false, &engine.Job{})}
}

// Replace swaps the space's keys for those of a finished builder, or for none if that is nil,
// atomically and durably. It succeeds however damaged the old keys are. A view or an iterator
// from before it may from then on fail or lack keys, and must still be closed.
func (s *Space) Replace(with *Builder) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	d := newDraft(emptyVersion(s), true, &engine.Job{})
	if with != nil {
		d = with.draft
		if err := s.moveStrays(with.unindexed); err != nil {
			return err
		}
	} else if err := d.finish(); err != nil {
		return err
	}
	for _, p := range s.current.Load().pages {
		d.replaced = append(d.replaced, p.base, p.delta)
	}
	s.sweep = nil
	err := s.commit(d)
	if s.current.Load() != d.next {
		return err
	}
	s.damage.reset()
	if with != nil {
		for number := range with.damaged {
			s.damage.suspect(number)
		}
	}
	for _, number := range s.strays {
		err = errors.Join(err, s.removeSegment(number, true))
	}
	s.strays = nil
	return err
}

// conclude finishes a draft and commits it, or else removes what it wrote.
func (s *Space) conclude(d *draft) error {
	if err := d.finish(); err != nil {
		return errors.Join(err, d.discard())
	}
	return s.commit(d)
}

// commit makes a finished draft the current version, first on disk and then for readers.
func (s *Space) commit(d *draft) error {
	// A compaction that finds the disk full is tried again every second. If each left its segments behind, they
	// would take all the room that an operator frees.
	if err := s.stageManifest(d.next); err != nil {
		return errors.Join(err, d.discard())
	}
	// Even if this fails, the disk may have the new manifest. So only the next start can tell whether the new
	// segments are needed, and the draft must not remove them.
	d.created = nil
	if err := s.switchManifest(d.next); err != nil {
		return err
	}
	old := s.current.Swap(d.next)
	s.older = append(s.older, old)
	for _, h := range d.replaced {
		s.store.cache.forget(h)
	}
	var err error
	for _, number := range slices.Sorted(maps.Keys(old.segments)) {
		if _, kept := d.next.segments[number]; !kept {
			err = errors.Join(err, s.deleteSegment(number, old.segments[number]))
			d.job.Rest()
		}
	}
	s.closeDeleted(d.job)
	return err
}

// deleteSegment removes a segment's files at once, unless readers of older versions would need their names.
func (s *Space) deleteSegment(number uint64, seg segment) error {
	_, readByName := seg.file.(unopened)
	if !readByName && seg.mirrored {
		readByName = !s.mirrorOf(number).keepOpen()
	}
	remove := func() error { return s.removeSegment(number, seg.mirrored) }
	if readByName {
		s.deleted[number] = removedOnClose{seg.file, remove}
		return nil
	}
	s.deleted[number] = seg.file
	return remove()
}

type removedOnClose struct {
	file
	remove func() error
}

func (f removedOnClose) Close() error { return errors.Join(f.file.Close(), f.remove()) }

// closeDeleted gives the disk back the room of the deleted segments that no reader can still need.
func (s *Space) closeDeleted(job *engine.Job) {
	s.older = slices.DeleteFunc(s.older, func(v *version) bool { return v.readers.Load() == 0 })
	var lingering int64
	for number, f := range s.deleted {
		if i := slices.IndexFunc(s.older, func(v *version) bool { return v.has(number) }); i >= 0 {
			lingering += max(s.older[i].segments[number].size, 1)
		} else {
			_ = f.Close() // It was only read, and the next start removes any that is left.
			if kept, found := s.deletedMirrors.LoadAndDelete(number); found {
				_ = kept.(file).Close()
			}
			delete(s.deleted, number)
			job.Rest()
		}
	}
	s.lingeringBytes.Store(lingering)
}

func (s *Space) openSegment(number uint64) (file, error) {
	f, err := s.store.fs.OpenForRandomReads(s.segmentPath(number))
	if errors.Is(err, vfs.ErrNoSpareDescriptor) {
		return unopened{s.store.fs, s.segmentPath(number)}, nil
	}
	return f, err
}

func (s *Space) removeSegment(number uint64, mirrored bool) error {
	return s.store.remove(s.segmentPaths(number, mirrored))
}

// remove takes a file that is missing for one that it has removed.
func (st *Store) remove(paths []string) (err error) {
	for _, path := range paths {
		if failure := st.fs.Remove(path); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
