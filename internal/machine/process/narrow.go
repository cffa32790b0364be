package process

import (
	"net"
	"syscall"
)

// A path with a wrong MTU loses full packets and says nothing. A connection over it is stuck from its first large
// message on, and so would each new one be. So the end whose kernel gave up on a packet dials again at once, and asks
// for packets that fit any usual path. TCP settles their size as it connects, so that holds in both directions.
//
// Only the first attempt of that dial asks for it. If that one fails, the path was losing small packets too.

// smallPacketBytes of data fit in the least MTU that IPv6 allows, with their headers.
const smallPacketBytes = 1200

// smallPacketDialer makes connections that carry at most smallPacketBytes in a packet.
var smallPacketDialer = net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// If the kernel refuses, the connection is as good as any other.
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, smallPacketBytes)
	})
}}

// losesPackets reports whether the kernel is sending a packet again, or has given the connection up for that. A peer
// that has merely stopped reading does not count.
func (s *socket) losesPackets() (loses bool) {
	if raw, err := s.Conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { loses = resending(int(fd)) })
	}
	return loses
}
