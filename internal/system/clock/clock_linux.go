package clock

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/quiet"
)

func read(t *unix.Timespec) error {
	if readInVDSO(t) {
		return nil
	}
	return readBySystemCall(t)
}

// readBySystemCall makes a raw call, because the ordinary kind tells Go's scheduler that it might block, which
// costs more than the call and can wake another thread.
func readBySystemCall(t *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(t)), 0); errno != 0 {
		return errno
	}
	return nil
}

// Alarm calls a function at an instant. It is a timerfd: an idle Go process sleeps in epoll, whose
// timeout is in whole milliseconds, so Go's own timers ring up to a millisecond late.
type Alarm struct {
	fd   uintptr
	file *os.File
}

// NewAlarm returns an alarm that is not set. It calls ring on a goroutine of its own.
func NewAlarm(ring func()) (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	a := &Alarm{fd: uintptr(fd), file: os.NewFile(uintptr(fd), "alarm")}
	go func() {
		var expirations [8]byte
		for stream := quiet.NewStream(a.file); ; {
			if _, err := stream.Read(expirations[:]); err != nil {
				return
			}
			ring()
		}
	}()
	return a, nil
}

// Set replaces the instant at which the alarm rings. One that has passed makes it ring at once.
func (a *Alarm) Set(at machine.Instant) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, unix.TFD_TIMER_ABSTIME,
		uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	if errno != 0 {
		panic(fmt.Sprintf("clock: set an alarm for %d: %v", at, errno))
	}
}

// Close ends the alarm, which must not be set again.
func (a *Alarm) Close() { _ = a.file.Close() }
