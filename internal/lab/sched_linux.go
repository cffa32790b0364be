package lab

import (
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

var (
	yield  = Switch("HP_YIELD", 0)
	NoSync = Switch("HP_NOSYNC", 0) > 0
	Piece  = Switch("HP_PIECE", 0)
)

func init() {
	if slice := Switch("HP_SLICE", 0); slice > 0 && slices.Contains(os.Args, "node") {
		for range 2 {
			tasks, _ := os.ReadDir("/proc/self/task")
			for _, t := range tasks {
				id, _ := strconv.Atoi(t.Name())
				if err := unix.SchedSetAttr(id, &unix.SchedAttr{Runtime: uint64(slice * 1000)}, 0); err != nil {
					panic(err)
				}
			}
		}
	}
}

// Yield lets other work have the core.
func Yield() {
	if yield >= 1 {
		unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
	if yield >= 2 {
		runtime.Gosched()
	}
}
