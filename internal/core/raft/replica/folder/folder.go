// Package folder opens a node's data folder, and knows nothing of the replicas in it.
//
// Open locks the folder, and checks its Identity: whose it is, and which disk format it has. RenameCopy gives a closed
// copy to another cluster, for a rehearsal. A Reserve holds room back in it, so that a node can start on a full disk.
//
// # Invariants
//
//   - One process at most has a folder open.
//   - A folder of another node, cluster or number of shards, or of a format that this release cannot read, is refused
//     and left as it is.
//   - A higher format is durable before anything of that format is written.
package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/vfs"
)

// What the data folder holds.
const (
	lockFile     = "LOCK"
	identityFile = "IDENTITY"
	ReserveFile  = "RESERVE"
	DiskNameFile = "copies/NAME" // see replica/peers/disks.go
	Store        = "copies/store"
	Log          = "copies/log"
)

// Folder is a data folder that this process has locked and found to be its own.
type Folder struct {
	FS    vfs.FS
	Dir   string
	lock  io.Closer
	Owner Identity
}

// Open locks a data folder, which it creates if need be, and claims it for self. newest is the highest feature level to
// accept, or zero for this release's.
func Open(fs vfs.FS, dir string, self Identity, newest release.Level) (*Folder, error) {
	f := &Folder{FS: fs, Dir: dir, Owner: self}
	if err := durable.MakeFolder(fs, dir); err != nil {
		return nil, fmt.Errorf("creating the data folder: %w", err)
	}
	if err := f.acquire(); err != nil {
		return nil, err
	}
	if err := f.claim(self, cmp.Or(newest, release.Newest)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *Folder) acquire() (err error) {
	f.lock, err = f.FS.Lock(f.Path(lockFile))
	if err != nil {
		return fmt.Errorf("cannot lock the data folder %s; is another process using it? %w", f.Dir, err)
	}
	return nil
}

func (f *Folder) claim(self Identity, newest release.Level) error {
	text, err := durable.ReadFile(f.FS, f.Path(identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return f.WriteIdentity(self)
	}
	if err != nil {
		return err
	}
	readable := release.Range(release.OldestStored.DiskFormat(), newest.DiskFormat())
	owner, err := decodeIdentity(text)
	switch {
	case owner.Format > newest.DiskFormat():
		return fmt.Errorf("the data folder %s has format %d, which is too new for release %s (it reads %s). The cluster has finished an upgrade, "+
			"and cannot go back: run release %s or the one after it", f.Dir, owner.Format, release.Name, readable,
			owner.Release)
	case err != nil:
		// Whose data this is cannot be told, so it is neither used nor thrown away.
		return fmt.Errorf("%s is damaged; if you are sure that the folder belongs to this node, delete that one file: %w", f.Path(identityFile), err)
	case owner.Format < release.OldestStored.DiskFormat():
		if owner.Release == release.Name { // Builds from before that release have its name too.
			owner.Release = ""
		}
		return fmt.Errorf("the data folder %s has format %d, which is too old for release %s (it reads %s). Run %s on it again, and upgrade one release at a time, "+
			"finishing each upgrade; or, if no release reads it, run `homeport backup` there and `homeport restore` into a new cluster",
			f.Dir, owner.Format, release.Name, readable, cmp.Or(owner.Release, "the binary that wrote it"))
	case owner.String() != self.String():
		return fmt.Errorf("the data folder %s belongs to %s, but this is %s", f.Dir, owner, self)
	case owner.Shards != 0 && owner.Shards != self.Shards:
		return fmt.Errorf("shards: the data folder %s was made for %d, not %d; set that, or empty the folder if it never joined its cluster",
			f.Dir, owner.Shards, self.Shards)
	}
	f.Owner.Format = max(owner.Format, self.Format)
	f.Owner.CopiedFrom = owner.CopiedFrom
	if owner.Format < self.Format {
		// Nothing else is rewritten: a field that the older format lacks means what held there. This one step comes
		// before any other write, so a crash leaves either a folder of the old release or one that it refuses.
		return f.WriteIdentity(f.Owner)
	}
	return nil
}

// WriteIdentity replaces the identity on the disk, durably. It blocks, and leaves Owner as it is.
func (f *Folder) WriteIdentity(self Identity) error {
	text, err := self.encode()
	if err != nil {
		return err
	}
	return durable.WriteFile(f.FS, f.Path(identityFile), text)
}

// Path returns where a file of the folder is.
func (f *Folder) Path(name string) string { return filepath.Join(f.Dir, name) }

// Close gives up the lock.
func (f *Folder) Close() error { return f.lock.Close() }
