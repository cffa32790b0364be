package follow

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/operate/archive/folder"
	"tidewell.dev/homeport/internal/system/osfs"
)

// A lock keeps out a second writer on this machine, but a bucket has none that other machines would see. There a
// writer shows by its files, of which it makes one every second. If two start all the same, they want the same name for
// their next file, and the one that finds it taken stops (recorder.go).

// ErrTaken means that the folder has another writer.
var ErrTaken = errors.New("another `homeport backup --follow` is writing to this folder; stop it, or choose another folder")

var errOtherCluster = errors.New("this folder has the archive of another cluster; choose another folder")

// watchedPeriods is how long a newcomer looks for the files of a writer on another machine.
const watchedPeriods = 5

func (f *Follower) claim(ctx context.Context) (release func(), err error) {
	f.host, _ = os.Hostname() // Without one, the folder is always watched.
	if _, err := os.Stat(f.Dir); errors.Is(err, os.ErrNotExist) {
		if err := durable.MakeFolder(osfs.FS{}, f.Dir); err != nil {
			return nil, err
		}
	}
	dir, err := os.Open(f.Dir)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrTaken
	}
	if err == nil {
		err = f.watch(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	return func() { _ = dir.Close() }, nil
}

// watch fails if the folder's last writer was on another machine, and is still at work.
func (f *Follower) watch(ctx context.Context) error {
	before, err := folder.List(f.Dir)
	if err != nil || len(before) == 0 {
		return err
	}
	last, err := folder.Newest(f.Dir, before[len(before)-1])
	if last != nil && last.Host == f.host && f.host != "" {
		return err
	}
	pause(ctx, watchedPeriods*filePeriod)
	after, err := folder.List(f.Dir)
	if err == nil && !reflect.DeepEqual(before, after) {
		return ErrTaken
	}
	return err
}

func (f *Follower) checkCluster(file *folder.File) error {
	if file.Cluster != f.Cluster && file.Cluster != "" && f.Cluster != "" {
		return fmt.Errorf("%w: it is of %q, and this is %q", errOtherCluster, file.Cluster, f.Cluster)
	}
	return nil
}
