package replica

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/vfs"
)

// What the data folder holds.
const (
	lockFile     = "LOCK"
	identityFile = "IDENTITY"
	reserveFile  = "RESERVE"
	diskNameFile = "copies/NAME" // see disk_id.go
	storeFolder  = "copies/store"
	logFolder    = "copies/log"
)

// identity says whose a data folder is.
type identity struct {
	Format  int    `json:"format"`            // that of the highest feature level which the node has recorded
	Release string `json:"release,omitempty"` // that wrote this, and so reads that format
	Cluster string `json:"cluster"`
	Region  string `json:"region"`
	Node    string `json:"node"`
	Shards  int    `json:"shards"` // zero if the folder does not say
	// CopiedFrom has the clusters that the folder belonged to before a rehearsal renamed it.
	CopiedFrom []string `json:"copied_from,omitempty"`
}

func identityOf(self machine.Sender, c Config) identity {
	return identity{
		Format: release.Oldest.DiskFormat(), Release: release.Name, Cluster: c.Cluster, Region: self.Site.String(),
		Node: self.Name, Shards: c.Shards,
	}
}

func (id identity) String() string {
	return fmt.Sprintf("node %q in %s of cluster %q", id.Node, id.Region, id.Cluster)
}

// folder is a data folder that this process has locked and found to be its own.
type folder struct {
	fs    vfs.FS
	dir   string
	lock  io.Closer
	owner identity
}

func openFolder(fs vfs.FS, dir string, self identity, newest release.Level) (*folder, error) {
	f := &folder{fs: fs, dir: dir, owner: self}
	if err := durable.MakeFolder(fs, dir); err != nil {
		return nil, fmt.Errorf("creating the data folder: %w", err)
	}
	if err := f.acquire(); err != nil {
		return nil, err
	}
	if err := f.claim(self, cmp.Or(newest, release.Newest)); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

func (f *folder) acquire() (err error) {
	f.lock, err = f.fs.Lock(f.path(lockFile))
	if err != nil {
		return fmt.Errorf("cannot lock the data folder %s; is another process using it? %w", f.dir, err)
	}
	return nil
}

func (f *folder) claim(self identity, newest release.Level) error {
	text, err := durable.ReadFile(f.fs, f.path(identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return f.writeIdentity(self)
	}
	if err != nil {
		return err
	}
	var owner identity
	readable := release.Range(release.OldestStored.DiskFormat(), newest.DiskFormat())
	switch err := json.Unmarshal(text, &owner); {
	case err != nil:
		// Whose data this is cannot be told, so it is neither used nor thrown away.
		return fmt.Errorf("%s is damaged; if you are sure that the folder belongs to this node, delete that one file: %w", f.path(identityFile), err)
	case owner.Format > newest.DiskFormat():
		return fmt.Errorf("the data folder %s has format %d, which is too new for release %s (it reads %s). The cluster has finished an upgrade, "+
			"and cannot go back: run release %s or the one after it", f.dir, owner.Format, release.Name, readable,
			owner.Release)
	case owner.Format < release.OldestStored.DiskFormat():
		if owner.Release == release.Name { // Builds from before that release have its name too.
			owner.Release = ""
		}
		return fmt.Errorf("the data folder %s has format %d, which is too old for release %s (it reads %s). Run %s on it again, and upgrade one release at a time, "+
			"finishing each upgrade; or, if no release reads it, run `homeport backup` there and `homeport restore` into a new cluster",
			f.dir, owner.Format, release.Name, readable, cmp.Or(owner.Release, "the binary that wrote it"))
	case owner.String() != self.String():
		return fmt.Errorf("the data folder %s belongs to %s, but this is %s", f.dir, owner, self)
	case owner.Shards != 0 && owner.Shards != self.Shards:
		return fmt.Errorf("shards: the data folder %s was made for %d, not %d; set that, or empty the folder if it never joined its cluster",
			f.dir, owner.Shards, self.Shards)
	}
	f.owner.Format = max(owner.Format, self.Format)
	f.owner.CopiedFrom = owner.CopiedFrom
	if owner.Format < self.Format {
		// Nothing else is rewritten: a field that the older format lacks means what held there. This one step comes
		// before any other write, so a crash leaves either a folder of the old release or one that it refuses.
		return f.writeIdentity(f.owner)
	}
	return nil
}

// Level returns the feature level that the data folder is at.
func (h *Host) Level() release.Level { return release.OfDiskFormat(h.folder.owner.Format) }

// RecordLevel raises the data folder's feature level, so that no binary below it opens the folder again. Calls must not
// overlap.
func (h *Host) RecordLevel(level release.Level, done func(error)) {
	raised := h.folder.owner
	raised.Format = level.DiskFormat()
	var err error
	h.m.Go(func() { err = h.folder.writeIdentity(raised) }, func() {
		if err == nil {
			h.folder.owner = raised
			h.announceLevel()
		}
		done(err)
	})
}

func (h *Host) announceLevel() {
	if h.config.AtLevel != nil {
		h.config.AtLevel(h.Level())
	}
}

func (f *folder) writeIdentity(self identity) error {
	text, err := json.Marshal(self)
	if err != nil {
		return err
	}
	return durable.WriteFile(f.fs, f.path(identityFile), append(text, '\n'))
}

func (f *folder) path(name string) string { return filepath.Join(f.dir, name) }

func (f *folder) close() error { return f.lock.Close() }
