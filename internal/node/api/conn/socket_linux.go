package conn

import (
	"time"

	"golang.org/x/sys/unix"
)

const askUnread = unix.SIOCINQ

// backlogOf returns how many connections wait in a listener's queue, and how many may.
func backlogOf(fd uintptr) (waiting, most int) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return int(info.Unacked), int(info.Sacked) // So Linux uses these fields for a listener.
}

// silenceOf returns how long ago a connection last received data.
func silenceOf(fd uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
