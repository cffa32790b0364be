package conn

import "golang.org/x/sys/unix"

const askUnread = unix.SIOCINQ

// backlogOf returns how many connections wait in a listener's queue, and how many may.
func backlogOf(fd uintptr) (waiting, most int) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return int(info.Unacked), int(info.Sacked) // So Linux uses these fields for a listener.
}
