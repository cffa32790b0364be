package threads

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Go's monitor thread sleeps for 20 µs at a time whenever a process has lately made an ordinary system call and is not
// idle, which for a node is nearly always. That is half of its switches of context. The sleep cannot be set, but the
// kernel may lengthen it by the thread's timer slack, which a thread inherits. See journal/decisions/giving-way.md.
const (
	monitorSlack = 500 * time.Microsecond
	usualSlack   = 50 * time.Microsecond
)

// SlowMonitor starts the program afresh in the same process, since the monitor begins before any of the program's own
// code. Only an init function may call it. It returns the second time, or if the kernel refuses.
func SlowMonitor() {
	defer KeepPrompt()
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil || time.Duration(slack) >= monitorSlack {
		return
	}
	setSlack(monitorSlack)
	slack, _ = unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // A real-time thread has none, whatever it asks.
	if program, err := os.Executable(); err == nil && time.Duration(slack) == monitorSlack {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}

// KeepPrompt takes the monitor's slack from the calling thread, which may have inherited it. Go does not say when it
// starts a thread, so whoever is handed from one to another calls this now and then.
func KeepPrompt() { setSlack(usualSlack) }

func setSlack(slack time.Duration) {
	_, _, _ = syscall.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
