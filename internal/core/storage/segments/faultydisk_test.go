package segments

import (
	"math/rand/v2"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// faultyDisk refuses operations from a chosen one on. It is for one goroutine.
type faultyDisk struct {
	vfs.FS
	files  *memfs.FS
	random *rand.Rand

	// So many operations succeed, and then so many are refused.
	allowed, refusals int
	refusal           syscall.Errno
	refused           bool
	refusedRead       bool
	// removed is the files whose removal no sync has made durable yet.
	removed []string
}

func newFaultyDisk(files *memfs.FS, random *rand.Rand) *faultyDisk {
	d := &faultyDisk{files: files, random: random}
	d.FS = files.Faulty(d.inject)
	return d
}

// failAfter arranges one of three failures: a full disk, one error, or the end of all operations, which
// to the disk is the same as the death of the process.
func (d *faultyDisk) failAfter(operations int) {
	const forever = 1 << 30
	d.allowed, d.refused, d.refusedRead = operations, false, false
	switch d.random.IntN(3) {
	case 0:
		d.refusal, d.refusals = syscall.ENOSPC, forever
	case 1:
		d.refusal, d.refusals = syscall.EIO, 1
	default:
		d.refusal, d.refusals = syscall.EIO, forever
	}
}

func (d *faultyDisk) mend() { d.refusals = 0 }

func (d *faultyDisk) inject(op errorfs.Op) error {
	if d.allowed--; d.allowed < 0 && d.refusals > 0 && (d.refusal != syscall.ENOSPC || needsRoom(op.Kind)) {
		d.refusals--
		d.refused, d.refusedRead = true, d.refusedRead || op.Kind.ReadOrWrite() == errorfs.OpIsRead
		return d.refusal
	}
	if op.Kind == errorfs.OpRemove {
		d.removed = append(d.removed, op.Path)
	}
	return nil
}

func needsRoom(kind errorfs.OpKind) bool {
	return kind.ReadOrWrite() == errorfs.OpIsWrite && kind != errorfs.OpRemove && kind != errorfs.OpRemoveAll
}

// afterPowerLoss returns a disk with all that was synced, and with none, half or all of the rest.
func (d *faultyDisk) afterPowerLoss() *memfs.FS {
	percent := 50 * d.random.IntN(3)
	image := d.files.CrashClone(memfs.Crash{UnsyncedDataPercent: percent, RNG: d.random})
	// CrashClone brings back every file whose removal was not synced. A real disk may not.
	for _, name := range d.removed {
		if _, err := d.files.Stat(name); err != nil && d.random.IntN(100) < percent {
			_ = image.Remove(name) // it may never have reached the disk
		}
	}
	return image.CrashClone(memfs.Crash{UnsyncedDataPercent: 100, RNG: d.random})
}

func (d *faultyDisk) Create(name string) (vfs.File, error) {
	return d.tearing(func(fs vfs.FS) (vfs.File, error) { return fs.Create(name) })
}

func (d *faultyDisk) OpenReadWrite(name string) (vfs.File, error) {
	return d.tearing(func(fs vfs.FS) (vfs.File, error) { return fs.OpenReadWrite(name) })
}

func (d *faultyDisk) tearing(open func(vfs.FS) (vfs.File, error)) (vfs.File, error) {
	file, err := open(d.FS)
	if err != nil {
		return nil, err
	}
	return tearingFile{file, d.random}, nil
}

// tearingFile makes each write in two parts, so that a failure can come between them.
type tearingFile struct {
	vfs.File
	random *rand.Rand
}

func (f tearingFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p[:f.random.IntN(len(p)+1)])
	if err != nil {
		return n, err
	}
	rest, err := f.File.Write(p[n:])
	return n + rest, err
}

func (f tearingFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p[:f.random.IntN(len(p)+1)], offset)
	if err != nil {
		return n, err
	}
	rest, err := f.File.WriteAt(p[n:], offset+int64(n))
	return n + rest, err
}
