package node

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/vfs"
)

// claimFolder makes the data folder if need be, and locks it for as long as the file is open.
func claimFolder(files vfs.FS, dir string) (*os.File, error) {
	// Unless its name is synced too, a power loss can take the whole folder, with every write that was synced in it.
	if err := durable.MakeFolder(files, dir); err != nil {
		return nil, err
	}
	// Someone else may have just made it. Their folder need not be one that this process can open.
	_ = durable.SyncFolder(files, dir+"/..")
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = fmt.Errorf("another node is running on %s: each needs a folder of its own", dir)
	}
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}
