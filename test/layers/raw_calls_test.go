package layers

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// mayBeRaw lists the system calls that may pass Go's scheduler by. One that waited would hold up every goroutine at the
// next collection. Any call on a file of the disk can wait, whatever its flags.
var mayBeRaw = map[string][]string{
	"system/clock/clock_linux.go":     {"unix.SYS_CLOCK_GETTIME", "unix.SYS_TIMERFD_SETTIME"},
	"system/quiet/sleeper_linux.go":   {"unix.SYS_TIMERFD_SETTIME"},
	"system/quiet/calls_linux.go":     {"syscall.SYS_READ", "syscall.SYS_WRITE"},  // on descriptors of Go's poller
	"system/aio/aio_linux.go":         {"unix.SYS_IO_GETEVENTS"},                  // with a timeout of zero
	"system/poll/poll_linux.go":       {"unix.SYS_EPOLL_PWAIT", "unix.SYS_WRITE"}, // likewise, and to an eventfd
	"system/threads/monitor_linux.go": {"unix.SYS_PRCTL"},                         // to set the timer slack
	"system/osfs/wait_linux.go":       {"call"},                                   // which tells the scheduler itself
}

func TestOnlyCallsThatCannotWaitAreRaw(t *testing.T) {
	sources, rawCall := os.DirFS("../../internal"), regexp.MustCompile(`RawSyscall\w*\(\s*([\w.]+)`)
	err := fs.WalkDir(sources, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") {
			return err
		}
		source, err := fs.ReadFile(sources, name)
		for _, call := range rawCall.FindAllSubmatch(source, -1) {
			if !slices.Contains(mayBeRaw[name], string(call[1])) {
				t.Errorf("%s makes %s as a raw call", name, call[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
