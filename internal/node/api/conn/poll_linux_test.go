package conn

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASignalIsNotTakenForACallersFirstWord(t *testing.T) {
	silent, caller, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	defer caller.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var sent atomic.Bool
	go func(thread int) {
		for range 20_000 {
			_ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG)
		}
		sent.Store(true)
	}(unix.Gettid())
	for fd := silent.Fd(); !sent.Load(); {
		if !notReady(fd, unix.POLLIN) {
			t.Fatal("a silent caller seems to have spoken")
		}
	}
}
