package process

import (
	"bytes"
	"fmt"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	for name, secure := range map[string]func(*Config){"plain": func(*Config) {}, "tls": authority(t)()} {
		t.Run(name, func(t *testing.T) {
			a, b := start(t, "east-0", machine.East, secure), start(t, "east-1", machine.East, secure)
			a.reach(t, b, machine.TopicRaft)
			sizes := []int{0, 1, writeBytes - frameHeaderBytes - 11, 3, 16 << 10, writeBytes + 1, 2 * readAheadBytes, 7}
			body := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, sizes[i]) }
			a.Call(func() {
				for i := range sizes {
					a.Send(b.self.Peer, machine.TopicRaft, body(i))
				}
			})
			for i := range sizes {
				if got := b.next(t); got.from != a.self || !bytes.Equal(got.body, body(i)) {
					t.Fatalf("message %d has %d bytes from %v, want %d from %v", i, len(got.body), got.from, sizes[i], a.self)
				}
			}
		})
	}
}

// The loop's own writes fill the kernel's buffers, so one is left half done for the route's goroutine.
func TestOrderHoldsWhenTheKernelHasNoRoom(t *testing.T) {
	keys := authority(t)
	a, b := start(t, "east-0", machine.East, keys()), start(t, "east-1", machine.East, keys())
	a.reach(t, b, machine.TopicRaft)
	r := a.route(routeKey{b.self.Peer, machine.LaneData})
	eventually(t, "the route is idle", func() bool { return !r.sending() })
	must(t, r.current().socket.Conn.(*net.TCPConn).SetWriteBuffer(16<<10))

	body := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, directBytes-i) }
	sent := 0
	for range 5 {
		a.Call(func() {
			for ; !r.sending(); sent++ {
				a.Send(b.self.Peer, machine.TopicRaft, body(sent%256))
			}
			a.Send(b.self.Peer, machine.TopicRaft, body(sent%256))
			sent++
		})
		eventually(t, "all arrive", func() bool { return len(b.inbox) == sent })
	}
	for i := range sent {
		if !bytes.Equal(b.next(t).body, body(i%256)) {
			t.Fatalf("message %d is not what was sent", i)
		}
	}
}

// A small message leaves at once, a large one is queued, and one to the process itself waits for the loop.
func TestASenderOfCopiesMayUseItsMemoryAgain(t *testing.T) {
	a, b := start(t, "east-0", machine.East), start(t, "east-1", machine.East)
	a.reach(t, b, machine.TopicRaft)
	for _, to := range []*subject{a, b} {
		for _, size := range []int{5, 2 * readAheadBytes} {
			a.Call(func() {
				body := bytes.Repeat([]byte{1}, size)
				a.SendCopy(to.self.Peer, machine.TopicRaft, body)
				clear(body)
			})
			if intact := bytes.Count(to.next(t).body, []byte{1}); intact != size {
				t.Errorf("%s got %d of %d bytes as they were sent", to.self.Name, intact, size)
			}
		}
	}
}

func TestSendingToOneself(t *testing.T) {
	a := start(t, "east-0", machine.East)
	a.send(a.self.Peer, machine.TopicCall, "hello")
	if got := a.next(t); got.from != a.self || value(a.transport.metrics.opened) != 0 {
		t.Errorf("got %v, over %v connections", got, value(a.transport.metrics.opened))
	}
}

func TestBothDirectionsShareOneConnectionALane(t *testing.T) {
	keys := authority(t)
	for range 20 {
		a, b := start(t, "east-0", machine.East, keys()), start(t, "east-1", machine.East, keys())
		a.Post(func() { a.Send(b.self.Peer, machine.TopicRaft, nil) })
		b.Post(func() { b.Send(a.self.Peer, machine.TopicRaft, nil) })
		eventually(t, "the dials settle", func() bool {
			a.send(b.self.Peer, machine.TopicRaft, "")
			b.send(a.self.Peer, machine.TopicRaft, "")
			return len(a.inbox) > 1 && len(b.inbox) > 1 && value(a.transport.metrics.connections) == 1 && value(b.transport.metrics.connections) == 1
		})
		a.close()
		b.close()
	}
}

func TestAPeerKnownByTwoAddressesKeepsBothConnections(t *testing.T) {
	a, b := start(t, "east-0", machine.East), start(t, "east-1", machine.East)
	alias := machine.Peer{Site: machine.East, Address: strings.Replace(b.self.Address, "127.0.0.1", "localhost", 1)}
	for range 20 {
		for _, to := range []machine.Peer{alias, b.self.Peer} {
			a.send(to, machine.TopicRaft, "")
			b.next(t)
		}
	}
	if opened := value(b.transport.metrics.opened); opened > 4 {
		t.Errorf("the two addresses took %v connections", opened)
	}
}

func TestARestartedPeerIsReachedInItsNewBoot(t *testing.T) {
	a, b := start(t, "east-0", machine.East), start(t, "east-1", machine.East)
	a.reach(t, b, machine.TopicRaft)
	b.close()
	eventually(t, "messages to the dead are dropped", func() bool {
		a.send(b.self.Peer, machine.TopicRaft, "")
		return value(a.transport.metrics.topic(machine.TopicRaft).dropped) > 0
	})
	again := start(t, "east-1", machine.East, func(c *Config) { c.Peer = b.self.Peer })
	a.reach(t, again, machine.TopicRaft)
	again.send(a.self.Peer, machine.TopicRaft, "")
	if got := a.next(t).from; got != again.self || got.BootID == b.self.BootID {
		t.Errorf("heard from %v; the boots were %d and %d", got, b.self.BootID, again.self.BootID)
	}
}

func TestLastWordsArrive(t *testing.T) {
	a, b := start(t, "east-0", machine.East), start(t, "east-1", machine.East)
	a.reach(t, b, machine.TopicHeartbeat)
	a.last = func() { a.Send(b.self.Peer, machine.TopicHeartbeat, []byte("farewell")) }
	a.close()
	if got := b.next(t); string(got.body) != "farewell" {
		t.Errorf("got %q", got.body)
	}
}

func TestAStuckPeerCostsBoundedMemoryAndSparesOtherLanes(t *testing.T) {
	a, b := start(t, "east-0", machine.East), start(t, "east-1", machine.East)
	a.reach(t, b, machine.TopicSnapshot)
	a.reach(t, b, machine.TopicHeartbeat)
	release := make(chan struct{})
	b.Post(func() { <-release })

	chunk, metrics := make([]byte, 1<<20), a.transport.metrics
	a.Call(func() {
		for range 500 {
			a.Send(b.self.Peer, machine.TopicSnapshot, chunk)
		}
	})
	a.send(b.self.Peer, machine.TopicHeartbeat, "urgent")
	if dropped := value(metrics.topic(machine.TopicSnapshot).dropped); dropped < 400 {
		t.Errorf("only %v of 500 MiB were dropped", dropped)
	}
	close(release)
	for string(b.next(t).body) != "urgent" {
	}
}

func TestIdleRoutesAreClosedAndComeBack(t *testing.T) {
	a, b := start(t, "east-0", machine.East), start(t, "east-1", machine.East)
	a.reach(t, b, machine.TopicRaft)
	a.reach(t, b, machine.TopicHeartbeat)
	a.closeUnused()
	b.reach(t, a, machine.TopicHeartbeat)
	a.closeUnused()
	eventually(t, "only the lane in use stays open", func() bool { return value(b.transport.metrics.connections) == 1 })
	b.reach(t, a, machine.TopicRaft)
}

func TestAMirrorsPartnerIsConnectedBeforeAClientNeedsIt(t *testing.T) {
	a, b := start(t, "east-0", machine.East), start(t, "west-0", machine.West)
	eventually(t, "heartbeats open the lane of remote writes", func() bool {
		a.send(b.self.Peer, machine.TopicMirrorBeat, "")
		return b.route(routeKey{a.self.Peer, machine.TopicRemoteWrite.Lane()}).current() != nil
	})
}

// A dead link leaves an attempt hanging for good. Traffic must not wait for that attempt.
func TestAHungDialIsOvertaken(t *testing.T) {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer proxy.Close()
	a := start(t, "east-0", machine.East, func(c *Config) { c.Proxy = Proxy{proxy.Addr().String(), []machine.Site{machine.West}} })
	west := machine.Peer{Site: machine.West, Address: "west-0.example:7102"}
	a.send(west, machine.TopicMirror, "")
	hung, err := proxy.Accept()
	must(t, err)
	defer hung.Close()

	a.send(west, machine.TopicMirror, "")
	second, err := proxy.Accept()
	must(t, err)
	defer second.Close()
	request := make([]byte, 512)
	n, err := second.Read(request)
	must(t, err)
	if !bytes.HasPrefix(request[:n], []byte("CONNECT west-0.example:7102 ")) {
		t.Fatalf("the proxy was asked %q", request[:n])
	}
	fmt.Fprint(second, "HTTP/1.1 200 OK\r\n\r\n")
	if h, err := readHello(second); err != nil || h.Name != "east-0" {
		t.Errorf("the tunnel opened with %+v, %v", h, err)
	}
}

// BenchmarkRoundTrip sends 512 bytes from one loop to another and back, over TLS on loopback.
func BenchmarkRoundTrip(b *testing.B) {
	keys := authority(b)
	near, remote := start(b, "east-0", machine.East, keys()), start(b, "east-1", machine.East, keys())
	near.reach(b, remote, machine.TopicRaft)
	remote.Call(func() {
		remote.Handle(machine.TopicRaft, func(from machine.Sender, body []byte) { remote.Send(from.Peer, machine.TopicRaft, body) })
	})
	left, done := b.N, make(chan struct{})
	b.ResetTimer()
	near.Post(func() {
		near.Handle(machine.TopicRaft, func(from machine.Sender, body []byte) {
			if left--; left == 0 {
				close(done)
			} else {
				near.Send(from.Peer, machine.TopicRaft, body)
			}
		})
		near.Send(remote.self.Peer, machine.TopicRaft, make([]byte, 512))
	})
	<-done
}

// BenchmarkDeparture measures how long a message takes to leave when its sender's loop stays busy
// after sending, as a leader's does, and every other thread of the process is busy too, as during a compaction.
func BenchmarkDeparture(b *testing.B) {
	const work = 500 * time.Microsecond
	near, remote := start(b, "east-0", machine.East), start(b, "east-1", machine.East)
	near.reach(b, remote, machine.TopicRaft)
	for range runtime.GOMAXPROCS(0) - 1 {
		go func() {
			for b.Context().Err() == nil {
			}
		}()
	}
	var waited time.Duration
	for b.Loop() {
		near.Call(func() {
			sent, began := value(near.transport.metrics.topic(machine.TopicRaft).sent), time.Now()
			near.Send(remote.self.Peer, machine.TopicRaft, make([]byte, 512))
			for time.Since(began) < work && value(near.transport.metrics.topic(machine.TopicRaft).sent) == sent {
			}
			waited += time.Since(began)
		})
		remote.next(b)
	}
	b.ReportMetric(float64(waited.Microseconds())/float64(b.N), "µs-to-leave")
}

func TestALargeMirrorMessageIsAnnouncedAsItArrives(t *testing.T) {
	a, b := start(t, "east-0", machine.East), start(t, "west-0", machine.West)
	a.reach(t, b, machine.TopicMirror)
	b.Call(func() {
		b.Handle(machine.TopicArriving, func(from machine.Sender, _ []byte) { b.inbox <- received{from: from} })
	})
	body := strings.Repeat("abc", machine.ArrivingBytes)
	a.send(b.self.Peer, machine.TopicMirror, body)
	for i, want := range []string{"", "", body} {
		if got := b.next(t); got.from != a.self || string(got.body) != want {
			t.Fatalf("event %d has %d bytes from %v, want %d from %v", i, len(got.body), got.from, len(want), a.self)
		}
	}
}
