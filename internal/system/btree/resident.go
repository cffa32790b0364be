package btree

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Every page of a mapping that was ever read counts as resident, and bbolt never lets one go. So when too many
// are, a stretch of one file after another is unmapped. The kernel's cache keeps the pages, and to read one
// again costs a fault.

const (
	trimPeriod   = 10 * time.Millisecond
	stretchBytes = 8 << 20
)

func (s *store) boundResident() {
	ticker := time.NewTicker(trimPeriod)
	defer ticker.Stop()
	var hand struct{ space, offset int }
	for {
		select {
		case <-s.stop:
			return
		case <-ticker.C:
		}
		for spaces := s.all(); residentFileBytes() > s.MemoryBytes && len(spaces) > 0; {
			if spaces[hand.space%len(spaces)].unmap(hand.offset) {
				hand.offset += stretchBytes
			} else if hand.space, hand.offset = hand.space+1, 0; hand.space%len(spaces) == 0 {
				break // the rest may be the program's own text
			}
		}
	}
}

// unmap reports whether the file reaches as far as the offset.
func (s *space) unmap(offset int) bool {
	v := s.acquire()
	defer v.Close()
	if v == nil || int64(offset) >= v.tx.Size() {
		return false
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, v.file.Info().Data+uintptr(offset), stretchBytes, unix.MADV_DONTNEED) // it is only advice
	return true
}

// residentFileBytes is zero except on Linux.
func residentFileBytes() int64 {
	var size, resident, files int64
	if text, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(text), &size, &resident, &files)
	}
	return files * int64(os.Getpagesize())
}
