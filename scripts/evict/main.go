//go:build linux

// Evict makes each node of a local cluster run as if on a machine with little memory, and needs no privileges.
//
//	go run ./scripts/evict DIR MIB
//
// Four times a second it adds up a node's resident memory and the cached pages of its files, and has the kernel drop
// as many of those pages as exceed the limit. It ends when the folder is gone.
//
// A memory cgroup would be exact. The kernel would keep the hottest pages; this keeps those of the store's index, which
// are read far more often than any other, and chooses the rest at random. It also lets the cache overshoot between two
// rounds, and never makes a node wait for memory to be reclaimed.
package main

import (
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// extentBytes is the unit of eviction. The kernel keeps a large folio unless all of it is dropped.
const extentBytes = 2 << 20

// extent is a part of a file that has pages in the cache.
type extent struct {
	path           string
	offset, cached int
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: evict DIR MIB")
	}
	dir := os.Args[1]
	mib, err := strconv.Atoi(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	for range time.Tick(time.Second / 4) {
		nodes, err := os.ReadDir(filepath.Join(dir, "data"))
		if err != nil {
			return
		}
		for _, node := range nodes {
			evict(filepath.Join(dir, "data", node.Name()), mib<<20-residentBytes(filepath.Join(dir, "run", node.Name())))
		}
	}
}

// residentBytes returns zero for a process that is not running.
func residentBytes(pidFile string) int {
	pid, _ := os.ReadFile(pidFile)
	statm, _ := os.ReadFile(filepath.Join("/proc", strings.TrimSpace(string(pid)), "statm"))
	var size, resident int
	_, _ = fmt.Sscan(string(statm), &size, &resident)
	return resident * os.Getpagesize()
}

// evict leaves at most so many bytes of a folder in the cache. It passes over errors, since files come and go all the time.
func evict(folder string, room int) {
	var index, others []extent
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || !entry.Type().IsRegular():
		case holdsIndex(path):
			index = append(index, cachedExtents(path)...)
		default:
			others = append(others, cachedExtents(path)...)
		}
		return nil
	})
	for _, e := range slices.Concat(shuffled(index), shuffled(others)) {
		if room -= e.cached; room >= 0 {
			continue
		}
		if file, err := os.Open(e.path); err == nil {
			_ = unix.Fadvise(int(file.Fd()), int64(e.offset), extentBytes, unix.FADV_DONTNEED)
			_ = file.Close()
		}
	}
}

// holdsIndex goes by the mirror, which only the index has.
func holdsIndex(path string) bool {
	_, err := os.Stat(path + ".mirror")
	return err == nil
}

func shuffled(extents []extent) []extent {
	rand.Shuffle(len(extents), func(i, j int) { extents[i], extents[j] = extents[j], extents[i] })
	return extents
}

func cachedExtents(path string) (extents []extent) {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	for offset := 0; offset < int(info.Size()); offset += extentBytes {
		var stat unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: extentBytes}, &stat, 0); err != nil {
			log.Fatalf("cachestat, which needs Linux 6.5: %v", err)
		}
		if stat.Cache > 0 {
			extents = append(extents, extent{path, offset, int(stat.Cache) * os.Getpagesize()})
		}
	}
	return extents
}
