package folder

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
	// LeastRoomBytes is what a node must be able to write once it has started on its reserve.
	LeastRoomBytes = 1 << 20
	reserveNote    = "This file holds room on the disk, for Homeport to start in should the disk fill. du shows how much.\n"
)

// Reserve is touched by one probe of the disk at a time.
type Reserve struct {
	folder *Folder
	Wanted uint64 // on a disk that is large enough
	Held   uint64
}

// ReleaseReserve frees the room that the last process held. It is told how much a start may write, for the next reserve.
func ReleaseReserve(f *Folder, startBytes int64) (*Reserve, error) {
	r := &Reserve{folder: f, Wanted: min(uint64(startBytes), mostReserveBytes)}
	err := f.FS.Remove(f.Path(ReserveFile))
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	// Some file systems free nothing until the removal is durable.
	return r, errors.Join(err, durable.SyncFolder(f.FS, f.Dir))
}

// DemandRoom fails if the disk has no room even without the reserve. Opening the store and the log writes
// nothing, so the node would otherwise seem well, and end at its first vote: minutes later if its peers are
// down, and just when the operator who has mended those needs it for a majority.
func (r *Reserve) DemandRoom() error {
	err := r.take(LeastRoomBytes)
	_ = r.folder.FS.Remove(r.folder.Path(ReserveFile)) // or the next start will
	if vfs.NoRoom(err) {
		return err
	}
	return nil // some file systems cannot hold room, and any other fault will show in the next write
}

// Renew takes the reserve if it is not held, and reports whether the disk cannot spare it. It is a
// quarter at most of what DiskFull leaves, so that comes first.
func (r *Reserve) Renew(disk vfs.DiskUsage) (spent bool, err error) {
	size := min(r.Wanted, disk.TotalBytes/64)
	if r.Held > 0 || size == 0 {
		return false, nil
	}
	if disk.AvailBytes < 2*size {
		return true, nil
	}
	err = r.take(size)
	if err == nil {
		r.Held = size
		return false, nil
	}
	if !vfs.NoRoom(err) {
		r.Wanted = 0 // this file system cannot hold room
	}
	_ = r.folder.FS.Remove(r.folder.Path(ReserveFile)) // or the next start will
	return vfs.NoRoom(err), fmt.Errorf("holding room in reserve: %w", err)
}

func (r *Reserve) take(size uint64) error {
	file, err := r.folder.FS.Create(r.folder.Path(ReserveFile))
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(reserveNote))
	return errors.Join(err, file.Preallocate(0, int64(size)), file.Close())
}

// Explain tells the operator what to do about an error, if it comes of a full disk.
func Explain(err error, dir string) error {
	if !vfs.NoRoom(err) {
		return err
	}
	return fmt.Errorf("the disk is full; nothing is lost: make room, without touching %s, and start the node again "+
		"(see docs/runbooks/disk-filling.md): %w", dir, err)
}
