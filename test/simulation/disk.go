package simulation

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const diskBytes = 100 << 30

// disk is a file system in memory that knows what was synced.
type disk struct {
	files *vfs.MemFS
	// failing makes every sync of the store's log fail.
	failing atomic.Bool
}

func newDisk() *disk { return diskOf(vfs.NewCrashableMem()) }

func diskOf(files *vfs.MemFS) *disk {
	d := &disk{files: files}
	d.setFree(diskBytes / 2)
	return d
}

func (d *disk) setFree(bytes uint64) {
	d.files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: bytes, UsedBytes: diskBytes - bytes})
}

// synced returns what a power loss would leave. It keeps none of the rest, since how much of that
// has been written depends on the store's own goroutines and not on the seed.
func (d *disk) synced() *vfs.MemFS { return d.files.CrashClone(vfs.CrashCloneCfg{}) }

func (d *disk) mount() vfs.FS {
	return errorfs.Wrap(d.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		if syncs && d.failing.Load() && strings.HasSuffix(op.Path, ".log") {
			return errorfs.ErrInjected
		}
		return nil
	}))
}
