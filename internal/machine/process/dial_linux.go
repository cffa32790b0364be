package process

import (
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func giveUpAfter(fd int, d time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(d.Milliseconds()))
}

// neverPause turns BBR off for a connection, if it is the machine's default. Every ten seconds BBR
// measures the link by holding all but four packets back for a fifth of a second. On a long link
// that costs one small message in fifty a second round trip.
func neverPause(fd int) {
	if now, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); !strings.HasPrefix(now, "bbr") {
		return
	}
	if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // which anyone may use
	}
}

func resending(fd int) bool {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Retransmits > 0
}
