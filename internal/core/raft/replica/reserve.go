package replica

import (
	"errors"
	"fmt"
	"io/fs"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/vfs"
)

// Something else can fill a disk faster than DiskFull is noticed, and replication goes on filling it
// after. A write to the log that then finds no room ends the process, as any failed write does. But a start has
// to write too. So a node holds some room back in a file, gives that up at every start, and takes it
// again once it can be spared. Until then it serves reads and says what is wrong, and leads only what
// no other replica can.

const (
	mostReserveBytes = 256 << 20
	// leastRoomBytes is what a node must be able to write once it has started on its reserve.
	leastRoomBytes = 1 << 20
	reserveNote    = "This file holds room on the disk, for Homeport to start in should the disk fill. du shows how much.\n"
)

// reserve is touched by one probe of the disk at a time.
type reserve struct {
	folder *folder
	wanted uint64 // on a disk that is large enough
	held   uint64
}

// releaseReserve frees the room that the last process held. What a start writes is in proportion to
// the node's memory, and so is the next reserve.
func releaseReserve(f *folder, memoryBytes int64) (*reserve, error) {
	r := &reserve{folder: f, wanted: min(uint64(memoryBytes)/4, mostReserveBytes)}
	err := f.fs.Remove(f.path(reserveFile))
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	// Some file systems free nothing until the removal is durable.
	return r, errors.Join(err, durable.SyncFolder(f.fs, f.dir))
}

// demandRoom fails if the disk has no room even without the reserve. Opening the store and the log writes
// nothing, so the node would otherwise seem well, and end at its first vote: minutes later if its peers are
// down, and just when the operator who has mended those needs it for a majority.
func (r *reserve) demandRoom() error {
	err := r.take(leastRoomBytes)
	_ = r.folder.fs.Remove(r.folder.path(reserveFile)) // or the next start will
	if vfs.NoRoom(err) {
		return err
	}
	return nil // some file systems cannot hold room, and any other fault will show in the next write
}

// renew takes the reserve if it is not held, and reports whether the disk cannot spare it. It is a
// quarter at most of what DiskFull leaves, so that comes first.
func (r *reserve) renew(disk vfs.DiskUsage) (spent bool, err error) {
	size := min(r.wanted, disk.TotalBytes/64)
	if r.held > 0 || size == 0 {
		return false, nil
	}
	if disk.AvailBytes < 2*size {
		return true, nil
	}
	err = r.take(size)
	if err == nil {
		r.held = size
		return false, nil
	}
	if !vfs.NoRoom(err) {
		r.wanted = 0 // this file system cannot hold room
	}
	_ = r.folder.fs.Remove(r.folder.path(reserveFile)) // or the next start will
	return vfs.NoRoom(err), fmt.Errorf("holding room in reserve: %w", err)
}

func (r *reserve) take(size uint64) error {
	file, err := r.folder.fs.Create(r.folder.path(reserveFile))
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(reserveNote))
	return errors.Join(err, file.Preallocate(0, int64(size)), file.Close())
}

// explain tells the operator what to do about an error, if it comes of a full disk.
func explain(err error, dir string) error {
	if !vfs.NoRoom(err) {
		return err
	}
	return fmt.Errorf("the disk is full; nothing is lost: make room, without touching %s, and start the node again "+
		"(see docs/runbooks/disk-filling.md): %w", dir, err)
}
