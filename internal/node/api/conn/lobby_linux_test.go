package conn

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/system/quiet"
)

// busyPort lets nobody out of its lobby, since its pool is full.
type busyPort struct {
	*Table
	t       *testing.T
	address string
}

func startBusyPort(t *testing.T, lobby, backlog int) busyPort {
	table := onlyStrangers(256 << 10)
	table.lobby.most = lobby
	table.Strangers.held.Store(table.Strangers.Limit)
	inner := must(net.Listen("tcp", "127.0.0.1:0"))
	socketOf(inner).Control(func(fd uintptr) { unix.Listen(int(fd), backlog) })
	guarded := table.Listen(quiet.Listener{Listener: inner})
	t.Cleanup(func() { guarded.Close() })
	return busyPort{table, t, inner.Addr().String()}
}

// send returns nil if the kernel has ignored the connection.
func (p busyPort) send(from, text string, patience time.Duration) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}, Timeout: patience}).Dial("tcp", p.address)
	if err != nil {
		return nil
	}
	p.t.Cleanup(func() { conn.Close() })
	io.WriteString(conn, text)
	return conn
}

// waiting returns how many of an address's connections are in the lobby.
func (p busyPort) waiting(address string) (count int) {
	p.lobby.mu.Lock()
	defer p.lobby.mu.Unlock()
	for _, n := range p.lobby.waiting {
		if n.address == address {
			count++
		}
	}
	return count
}

func (p busyPort) within(d time.Duration, holds func() bool) bool {
	deadline := time.Now().Add(d)
	await(func() bool { return holds() || time.Now().After(deadline) })
	return holds()
}

func TestAFloodThatFillsTheKernelsQueueDoesNotKeepOutAnotherAddress(t *testing.T) {
	const lobby, backlog, flood, member = 16, 32, "127.0.0.2", "127.0.0.3"
	p := startBusyPort(t, lobby, backlog)
	overflow := func() {
		for range 2 * (lobby + backlog) {
			if p.send(flood, "x", 10*time.Second) == nil {
				t.Fatal("the kernel's queue is full, and stays so")
			}
			time.Sleep(2 * time.Millisecond)
		}
	}
	overflow()
	p.send(member, "x", 10*time.Second)
	overflow()
	if !p.within(10*time.Second, func() bool { return p.waiting(member) == 1 }) {
		t.Error("the member has no place in the lobby")
	}
}

func TestTheKernelHoldsNoMoreForTheLobbyThanThePoolMay(t *testing.T) {
	const strangers, sent, flood, caller = 32, 32 << 10, "127.0.0.2", "127.0.0.3"
	p := startBusyPort(t, 1000, 1000)
	for range strangers {
		p.send(flood, strings.Repeat("x", sent), time.Minute)
	}
	honest := []net.Conn{p.send(caller, strings.Repeat("x", sent), time.Minute), p.send(flood, honestRequest, time.Minute)}
	if !p.within(10*time.Second, func() bool { return p.waiting(caller) == 1 && p.waiting(flood)*sent <= int(p.Strangers.Limit) }) {
		t.Errorf("%d newcomers have left %d bytes each in the kernel", p.waiting(flood), sent)
	}
	for i, conn := range honest {
		conn.SetReadDeadline(time.Now().Add(2 * weighEvery * checkPeriod))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("honest caller %d got %v", i, err)
		}
	}
}
