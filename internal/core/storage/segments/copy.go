package segments

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/storage/durable"
)

// pathsOnDisk lists every file that a segment of the space may have, with those that only a lost manifest names. The
// caller holds s.changing.
func (s *Space) pathsOnDisk() (paths []string) {
	for _, number := range slices.Concat(slices.Sorted(maps.Keys(s.current.Load().segments)), s.strays) {
		paths = append(paths, s.segmentPaths(number, true)...)
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// CopyFiles makes a durable copy of the space's files, however damaged, and returns its folder, or nothing if there are
// no segments. The folder's path is the prefix and a hash of the files, so a second call takes no more room. It blocks,
// as does every change to the space meanwhile.
func (s *Space) CopyFiles(prefix string) (dir string, _ error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	var found []string
	paths := s.pathsOnDisk()
	if len(paths) == 0 {
		return "", nil
	}
	files, hash := s.store.fs, xxh3.New()
	for _, path := range append(paths, s.manifestPaths()...) {
		if data, err := durable.ReadFile(files, path); err == nil {
			_, _ = hash.Write(data) // It never fails.
			found = append(found, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	dir = fmt.Sprintf("%s%016x", prefix, hash.Sum64())
	if err := durable.MakeFolder(files, dir); err != nil {
		return "", err
	}
	for _, path := range found {
		to := filepath.Join(dir, filepath.Base(path))
		if _, err := files.Stat(to); err == nil {
			continue
		}
		data, err := durable.ReadFile(files, path)
		if err == nil {
			err = durable.WriteFile(files, to, data)
		}
		if err != nil { // The space still has all that the folder has, and the disk may be full.
			return "", errors.Join(err, files.RemoveAll(dir))
		}
	}
	// An earlier process may have died before it synced either.
	return dir, errors.Join(durable.SyncFolder(files, dir), durable.SyncFolder(files, filepath.Dir(dir)))
}
