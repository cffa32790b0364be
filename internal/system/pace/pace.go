// Package pace makes the store's checkpoints and compactions yield to clients.
//
// Go has no priorities. A compaction takes a core for as long as it runs, and on a small machine
// that is all the difference between a quiet second and a slow one, though the work may average a
// tenth of a core. So it is spread out: each file that the store writes makes its writer rest. And
// it is made smaller, by reading and writing many blocks at a time (strides.go).
package pace

import (
	"runtime"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// stint is the longest that a job works without a rest.
	stint = 400 * time.Microsecond
	// A job that has the machine's least share takes one part in so many of its cores.
	leastShare = 10
	// debtToHurry is the debt at which jobs no longer rest at all.
	debtToHurry = 12
)

// FS is a real file system that paces the store's tables.
type FS struct {
	vfs.FS
	debt func() int
}

// New wraps a file system. debt says how far behind the store is, from zero up; jobs speed up as it grows.
func New(fs vfs.FS, debt func() int) *FS { return &FS{FS: fs, debt: debt} }

// share is the part of its time that a job may work.
func (fs *FS) share() float64 {
	least := min(1, float64(runtime.NumCPU())/leastShare)
	if runtime.GOMAXPROCS(0) == 1 {
		least = 1.0 / leastShare // nothing else runs meanwhile, whatever the machine has
	}
	return least + (1-least)*float64(min(fs.debt(), debtToHurry))/debtToHurry
}

// Create implements vfs.FS. A table of no category is a snapshot's, which has its own pace.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") || category == vfs.WriteCategoryUnspecified {
		return file, err
	}
	return &table{File: newStrideWriter(file), rest: fs.NewJob()}, nil
}

// table is written a block at a time, by a job that cannot make the next block but one meanwhile.
type table struct {
	vfs.File
	rest func()
}

func (t *table) Write(p []byte) (int, error) {
	t.rest()
	return t.File.Write(p)
}

// NewJob returns what one job calls between small pieces of its work, to sleep when it has had its share.
func (fs *FS) NewJob() (rest func()) {
	rested := time.Now()
	var owed time.Duration // negative after a sleep that took longer than was asked
	return func() {
		if worked := time.Since(rested); worked >= stint {
			// A long gap was spent waiting for the disk or a core, not working.
			owed += time.Duration(float64(min(worked, 2*stint)) * (1/fs.share() - 1))
			began := time.Now()
			time.Sleep(owed)
			rested = time.Now()
			owed = max(owed-rested.Sub(began), -4*stint)
		}
	}
}
