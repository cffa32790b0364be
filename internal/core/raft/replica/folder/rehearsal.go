package folder

import (
	"errors"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/vfs"
)

// A rehearsal runs copies of both regions' disks, and so makes a second history of every shard. If a region were put on
// those disks, no node could tell which history had the real clients. So the copies first get another cluster's name.

// RenameCopy gives a copy of a data folder to another cluster. No cluster that it belonged to opens it again.
// It refuses a folder that a node has open, and may be repeated.
func RenameCopy(fs vfs.FS, dir, cluster string) error {
	f := &Folder{FS: fs, Dir: dir}
	if _, err := fs.Stat(f.Path(identityFile)); err != nil {
		return fmt.Errorf("%s is not a node's data folder: %w", dir, err)
	}
	if err := f.acquire(); err != nil {
		return err
	}
	return errors.Join(f.rename(cluster), f.Close())
}

func (f *Folder) rename(cluster string) error {
	text, err := durable.ReadFile(f.FS, f.Path(identityFile))
	if err != nil {
		return err
	}
	owner, err := decodeIdentity(text)
	if err != nil {
		return fmt.Errorf("%s is damaged; copy the folder again: %w", f.Path(identityFile), err)
	}
	if owner.Cluster == cluster && len(owner.CopiedFrom) > 0 {
		return nil
	}
	if owner.Cluster == cluster || slices.Contains(owner.CopiedFrom, cluster) {
		return fmt.Errorf("the data folder %s comes from cluster %q; a rehearsal needs another name", f.Dir, cluster)
	}
	owner.CopiedFrom = append(owner.CopiedFrom, owner.Cluster)
	owner.Cluster = cluster
	return f.WriteIdentity(owner)
}
