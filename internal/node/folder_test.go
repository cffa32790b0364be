package node

import (
	"path/filepath"
	"testing"

	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/vfs"
)

// syncWatcher is the real file system, and notes the folders that are synced.
type syncWatcher struct {
	osfs.FS
	synced map[string]bool
}

type watchedFolder struct {
	vfs.File
	note func()
}

func (w syncWatcher) OpenDir(name string) (vfs.File, error) {
	folder, err := w.FS.OpenDir(name)
	return watchedFolder{folder, func() { w.synced[filepath.Clean(name)] = true }}, err
}

func (f watchedFolder) Sync() error {
	f.note()
	return f.File.Sync()
}

func TestTheNameOfADataFolderIsSyncedWhoeverMadeIt(t *testing.T) {
	root := t.TempDir()
	for _, parents := range [][]string{{root, root + "/new"}, {root + "/new"}} {
		files := syncWatcher{synced: map[string]bool{}}
		folder, err := claimFolder(files, root+"/new/data/")
		if err != nil {
			t.Fatal(err)
		}
		folder.Close()
		for _, parent := range parents {
			if !files.synced[parent] {
				t.Errorf("%s was not synced, but only %v", parent, files.synced)
			}
		}
	}
}
