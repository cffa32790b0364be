package simulation

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

const diskBytes = 100 << 30

// disk is a file system in memory that knows what was synced.
type disk struct {
	files *memfs.FS
	// failing makes every sync of the store's log fail.
	failing atomic.Bool
	// filler, if set, has taken all the room that there was.
	filler atomic.Pointer[filler]
	// beforeSync, if set, is told of each file that is about to be synced.
	beforeSync func(path string)
}

// filler is some other program's files.
type filler struct {
	// hungry says that it also takes whatever the node frees.
	hungry bool
	// refused is the paths that can no longer be written.
	refused *regexp.Regexp
}

func newDisk() *disk { return diskOf(memfs.NewCrashable()) }

func diskOf(files *memfs.FS) *disk {
	d := &disk{files: files}
	d.setFree(diskBytes / 2)
	return d
}

func (d *disk) setFree(bytes uint64) {
	d.files.SetDiskUsage(vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: bytes, UsedBytes: diskBytes - bytes})
}

// synced returns what a power loss would leave. It keeps none of the rest.
func (d *disk) synced() *memfs.FS { return d.files.CrashClone(memfs.Crash{}) }

// mount shows every operation to watch, before it is made.
func (p *process) mount(watch func(errorfs.Op)) vfs.FS {
	d := p.disk
	return d.files.Faulty(func(op errorfs.Op) error {
		watch(op)
		syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		if syncs && d.beforeSync != nil {
			d.beforeSync(d.presentName(op.Path))
		}
		if syncs && d.failing.Load() && strings.HasSuffix(op.Path, ".log") {
			return errorfs.ErrInjected
		}
		if op.Kind == errorfs.OpFileReadAt && slices.ContainsFunc(p.unreadable, func(part string) bool { return strings.Contains(op.Path, part) }) {
			return syscall.EIO
		}
		return d.findRoom(op)
	})
}

// presentName takes the name under which a file was opened. A spare segment of the Raft log is renamed while it is open,
// and is then the newest.
func (d *disk) presentName(opened string) string {
	if _, err := d.files.Stat(opened); err == nil || path.Ext(opened) != ".log" {
		return opened
	}
	names, _ := d.files.List(path.Dir(opened))
	newest := ""
	for _, name := range names {
		if path.Ext(name) == ".log" {
			newest = max(newest, name)
		}
	}
	return path.Join(path.Dir(opened), newest)
}

func (d *disk) findRoom(op errorfs.Op) error {
	switch f := d.filler.Load(); {
	case f == nil:
	case op.Kind == errorfs.OpRemove && path.Base(op.Path) == "RESERVE" && !f.hungry:
		d.filler.Store(nil)
		d.setFree(1 << 20)
	case (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && f.refused.MatchString(op.Path):
		return syscall.ENOSPC
	}
	return nil
}
