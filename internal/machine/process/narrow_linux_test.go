package process

import (
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/machine"
)

// dropPacketsOver has a listener, and the connections that it takes from now on, drop the packets of more than so many
// bytes that arrive.
func dropPacketsOver(t *testing.T, socket net.Listener, bytes uint32) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: bytes, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30},
	}
	raw, err := socket.(*net.TCPListener).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		filter := &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
		must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, filter))
	}))
}

// packetBytes returns the most data that a process puts in one packet of a lane.
func packetBytes(t *testing.T, from, to *subject, lane machine.Lane) (bytes int) {
	raw, err := from.route(routeKey{to.self.Peer, lane}).current().socket.Conn.(*net.TCPConn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		bytes, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
	}))
	must(t, err)
	return bytes
}

func TestAPathThatLosesLargePacketsIsUsedWithSmallOnes(t *testing.T) {
	t.Parallel()
	for topic, fallsBack := range map[machine.Topic]bool{machine.TopicRaft: true, machine.TopicProbe: false} {
		a, b := start(t, "east-0", machine.East), start(t, "east-1", machine.East)
		dropPacketsOver(t, b.config.Listener, 1500)
		a.reach(t, b, topic)
		route := a.route(routeKey{b.self.Peer, topic.Lane()})
		first := route.current()
		large := strings.Repeat("x", 2000)
		a.send(b.self.Peer, topic, large)
		eventually(t, "it dials again", func() bool { return route.current() != nil && route.current() != first })
		a.reach(t, b, topic)

		for _, bytes := range []int{packetBytes(t, a, b, topic.Lane()), packetBytes(t, b, a, topic.Lane())} {
			if small := bytes <= smallPacketBytes; small != fallsBack {
				t.Fatalf("%s messages go in packets of %d bytes", topicName(topic), bytes)
			}
		}
		if fallsBack {
			a.send(b.self.Peer, topic, large)
			if got := string(b.next(t).body); got != large {
				t.Errorf("%d bytes arrived, want %d", len(got), len(large))
			}
		}
	}
}

func TestPacketsStayLargeAfterACut(t *testing.T) {
	t.Parallel()
	a, b := start(t, "east-0", machine.East), start(t, "east-1", machine.East)
	listener := b.config.Listener
	dropPacketsOver(t, listener, 1500)
	a.reach(t, b, machine.TopicRaft)
	route := a.route(routeKey{b.self.Peer, machine.LaneData})

	dropPacketsOver(t, listener, 0)
	a.send(b.self.Peer, machine.TopicRaft, strings.Repeat("x", 2000))
	eventually(t, "the connection is given up", func() bool { return route.current() == nil })
	eventually(t, "a dial fails", func() bool {
		a.send(b.self.Peer, machine.TopicRaft, "")
		return value(a.transport.metrics.topic(machine.TopicRaft).dropped) > 0
	})
	dropPacketsOver(t, listener, 1<<20)
	a.reach(t, b, machine.TopicRaft)
	if bytes := packetBytes(t, a, b, machine.LaneData); bytes <= smallPacketBytes {
		t.Errorf("messages go in packets of %d bytes", bytes)
	}
}
