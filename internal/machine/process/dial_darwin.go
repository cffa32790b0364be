package process

import (
	"time"

	"golang.org/x/sys/unix"
)

func giveUpAfter(fd int, d time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(d.Seconds()))
}

// neverPause has nothing to do where there is no BBR.
func neverPause(int) {}

// resending need not know, since this kernel tries smaller packets by itself.
func resending(int) bool { return false }
