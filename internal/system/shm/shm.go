// Package shm gives a process a little memory that outlives it, but not the machine's next boot.
package shm

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ownerSuffix names the symbolic link from a file of memory to its folder. Tools that stand in for a reboot find the
// file by it.
const ownerSuffix = ".owner"

// Map returns the memory that belongs to a node and its folder. It is all zeros the first time after a boot, and stays
// mapped until the process ends. The path alone would not do, since containers on one machine may all use the same.
// Should even the node's name be the same, the second process is refused.
//
// What the node has left for any other folder is freed. That proved the other folder current, which it no longer is.
func Map(folder, node string, size int) (_ []byte, err error) {
	prefix, err := locate(folder)
	if err != nil {
		return nil, err
	}
	suffix := fmt.Sprintf("-%.16x", sha256.Sum256([]byte(node)))
	path := prefix + suffix
	files, _ := filepath.Glob(filepath.Join(filepath.Dir(prefix), "*"+suffix)) // the pattern is well formed
	for _, file := range files {
		if file != path {
			if err := os.RemoveAll(file); err != nil {
				return nil, err
			}
		}
	}
	// The descriptor is never closed, so that the lock lasts as long as the process.
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", path, err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("%s: %w", path, err), unix.Close(fd))
		}
	}()
	err = lock(fd)
	if err != nil {
		return nil, fmt.Errorf("another process with this name and this path has it: %w", err)
	}
	// Writing past the end allocates the page now. On a full file system, a later store would be a SIGBUS.
	if _, err := unix.Pwrite(fd, []byte{0}, int64(size)); err != nil {
		return nil, err
	}
	return unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// lock waits a little. A killed process's mapping holds its lock, and the kernel may free that later than the folder's.
func lock(fd int) (err error) {
	const attempts, pause = 200, 10 * time.Millisecond
	for range attempts {
		err = unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		time.Sleep(pause)
	}
	return err
}

// Peek returns a copy of a folder's memory, or nil if it has none.
func Peek(folder string) ([]byte, error) {
	prefix, err := locate(folder)
	if err != nil {
		return nil, err
	}
	files, _ := filepath.Glob(prefix + "-" + strings.Repeat("?", len(nodeSuffix(""))-1)) // the pattern is well formed
	if len(files) == 0 {
		return nil, nil
	}
	memory, err := os.ReadFile(files[0])
	if errors.Is(err, fs.ErrNotExist) { // It has just been dropped.
		return nil, nil
	}
	return memory, err
}

// Forget drops a folder's memory, as a boot would.
func Forget(folder string) error {
	prefix, err := locate(folder)
	if err != nil {
		return err
	}
	return remove(prefix)
}

// FreeOnceGone lets a node's memory be freed after its folder's parent has been deleted, and frees that of earlier such
// folders. It is for clusters that come and go on one machine. A node must not call it, since it may be in a container,
// from which its neighbours' folders seem to be gone.
func FreeOnceGone(folder, node string) error {
	prefix, err := locate(folder)
	if err == nil {
		folder, err = filepath.Abs(folder)
	}
	if err != nil {
		return err
	}
	removeOrphans(filepath.Dir(prefix))
	if err := os.Symlink(folder, prefix+nodeSuffix(node)+ownerSuffix); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func nodeSuffix(node string) string { return fmt.Sprintf("-%.16x", sha256.Sum256([]byte(node))) }

// locate returns how the paths of the files which hold a folder's memory begin.
func locate(folder string) (prefix string, err error) {
	absolute, err := filepath.Abs(folder)
	if err != nil {
		return "", err
	}
	dir, err := privateDir()
	return filepath.Join(dir, fmt.Sprintf("%.12x", sha256.Sum256([]byte(absolute)))), err
}

func remove(prefix string) (err error) {
	files, _ := filepath.Glob(prefix + "-*") // the pattern is well formed
	for _, file := range files {
		err = errors.Join(err, os.RemoveAll(file))
	}
	return err
}

// privateDir returns this user's folder under root. Anyone may create names there, so it checks the owner.
func privateDir() (string, error) {
	dir := filepath.Join(root, fmt.Sprintf("homeport-%d", os.Getuid()))
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return "", err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); !ok || int(stat.Uid) != os.Getuid() || info.Mode() != fs.ModeDir|0o700 {
		return "", fmt.Errorf("%s is not a folder that only this user can use", dir)
	}
	return dir, nil
}

// removeOrphans frees the memory of folders that are gone, such as those of finished tests.
func removeOrphans(dir string) {
	links, _ := filepath.Glob(filepath.Join(dir, "*"+ownerSuffix)) // the pattern is well formed
	for _, link := range links {
		folder, _ := os.Readlink(link)
		if _, err := os.Stat(filepath.Dir(folder)); errors.Is(err, fs.ErrNotExist) {
			_ = errors.Join(os.Remove(strings.TrimSuffix(link, ownerSuffix)), os.Remove(link)) // another process may be first
		}
	}
}
