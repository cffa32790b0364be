package folder

import (
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

func TestOnlyAClosedDataFolderIsRenamedAndNeverBack(t *testing.T) {
	disk := memfs.NewCrashable()
	open := func(cluster string) *Folder {
		t.Helper()
		f, err := Open(disk, "data", Identity{Format: release.Oldest.DiskFormat(), Cluster: cluster}, 0)
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	rename := func(cluster, refusal string) {
		t.Helper()
		err := RenameCopy(disk, "data", cluster)
		if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Fatalf("renaming to %s gave %v, and should give %q", cluster, err, refusal)
		}
	}
	rename("drill", "not a node's data folder")
	f := open("production")
	rename("drill", "another process")
	_ = f.Close()
	rename("production", "needs another name")
	rename("drill", "")
	rename("drill", "")

	f = open("drill")
	if err := f.WriteIdentity(f.Owner); err != nil { // as an upgrade does
		t.Fatal(err)
	}
	_ = f.Close()
	rename("production", "needs another name")
}
