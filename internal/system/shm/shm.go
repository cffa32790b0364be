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

	"golang.org/x/sys/unix"
)

// ownerSuffix names the symbolic link, beside each file, to the folder that the memory belongs to.
const ownerSuffix = ".owner"

// Map returns the memory that belongs to a folder. It is all zeros the first time after a boot, and stays
// mapped until the process ends. Only one process at a time may use a folder's memory.
func Map(folder string, size int) ([]byte, error) {
	folder, path, err := locate(folder)
	if err != nil {
		return nil, err
	}
	removeOrphans(filepath.Dir(path))
	if err := os.Symlink(folder, path+ownerSuffix); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Writing past the end allocates the page now. On a full file system, a later store would be a SIGBUS.
	if _, err := file.WriteAt([]byte{0}, int64(size)); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// Forget drops a folder's memory, as a boot would.
func Forget(folder string) error {
	_, path, err := locate(folder)
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}

// locate returns a folder's absolute path, and that of the file which holds its memory.
func locate(folder string) (absolute, file string, err error) {
	if absolute, err = filepath.Abs(folder); err != nil {
		return "", "", err
	}
	dir, err := privateDir()
	return absolute, filepath.Join(dir, fmt.Sprintf("%.16x", sha256.Sum256([]byte(absolute)))), err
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
		if _, err := os.Stat(link); errors.Is(err, fs.ErrNotExist) {
			_ = errors.Join(os.Remove(strings.TrimSuffix(link, ownerSuffix)), os.Remove(link)) // another process may be first
		}
	}
}
