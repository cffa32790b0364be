package segments

import (
	"errors"

	"tidewell.dev/homeport/internal/vfs"
)

// A small change is mostly a wait for its syncs, and a node with little memory makes dozens a second. So a draft's files
// are synced together, in as few waits as their order allows:
//
//  1. The segments, but for the one with the root. A root must not outlast what it names (footer.go).
//  2. That segment, the segments' names, and the staged manifests.
//  3. The manifests' names.
//
// See journal/decisions/a-checkpoint-waits-three-times.md.

// mostUnsyncedBytes bounds what reaches the disk at once, since a sync of Raft's log would queue behind it.
const mostUnsyncedBytes = 4 * writeBackBytes

// unsynced is the files of a draft that have all their bytes, and are not yet durable.
type unsynced struct {
	files []unsyncedFile
	bytes int
}

type unsyncedFile struct {
	vfs.File
	// unread says that the kernel's cache is better left to other files.
	unread bool
}

// sync makes the files' contents durable, but not their names, and closes them. It makes some other calls meanwhile.
func (u *unsynced) sync(fs vfs.FS, meanwhile ...func() error) error {
	var calls []func() error
	for _, file := range u.files {
		calls = append(calls, file.sync)
	}
	err := fs.Together(append(calls, meanwhile...)...)
	return errors.Join(err, u.close())
}

func (f unsyncedFile) sync() error {
	err := f.SyncData()
	if cached, can := f.File.(vfs.Evicter); can && f.unread {
		cached.Evict()
	}
	return err
}

func (u *unsynced) close() (err error) {
	for _, file := range u.files {
		err = errors.Join(err, file.Close())
	}
	*u = unsynced{}
	return err
}
