package link

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// network is a link with one listener in West, for East to dial.
type network struct {
	testing.TB
	plan     Plan
	planPath string
	proxy    string
	west     net.Listener
}

func newNetwork(t testing.TB, rtt time.Duration) *network {
	n := &network{TB: t, planPath: filepath.Join(t.TempDir(), "link.json")}
	n.west = n.listen()
	n.plan = Plan{RTT: rtt, Endpoints: []Endpoint{{"east-0", "east", "127.0.0.1:1"}, {"west-0", "west", n.west.Addr().String()}}}
	n.writePlan()
	proxy := n.listen()
	n.proxy = proxy.Addr().String()
	go func() { _ = Serve(t.Context(), proxy, n.planPath) }()
	return n
}

func (n *network) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n *network) listen() net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	n.must(err)
	n.Cleanup(func() { _ = l.Close() })
	return l
}

// writePlan replaces the file in one step, since a link that is starting may be reading it.
func (n *network) writePlan() {
	content, err := json.Marshal(n.plan)
	n.must(errors.Join(err, os.WriteFile(n.planPath+".new", content, 0o600), os.Rename(n.planPath+".new", n.planPath)))
}

func (n *network) block(blocks ...Block) {
	n.plan.Blocks = blocks
	n.writePlan()
	answer, err := http.Post("http://"+n.proxy, "", nil)
	n.must(err)
	n.must(answer.Body.Close())
}

func (n *network) ask(address string) net.Conn {
	east, err := net.Dial("tcp", n.proxy)
	n.must(err)
	n.Cleanup(func() { _ = east.Close() })
	fmt.Fprintf(east, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\nFrom: east-0\r\n\r\n", address)
	return east
}

const joined = "HTTP/1.1 200 OK\r\n\r\n"

func (n *network) connect() (east, west net.Conn) {
	east = n.ask(n.west.Addr().String())
	n.hears(east, joined)
	west, err := n.west.Accept()
	n.must(err)
	n.Cleanup(func() { _ = west.Close() })
	return east, west
}

func (n *network) hears(c net.Conn, want string) {
	n.Helper()
	n.must(c.SetReadDeadline(time.Now().Add(30 * time.Second)))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		n.Fatalf("heard %.40q and %v, want %.40q", got, err, want)
	}
}

func (n *network) hearsNothing(c net.Conn) {
	n.Helper()
	n.must(c.SetReadDeadline(time.Now().Add(150 * time.Millisecond)))
	if count, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		n.Fatalf("heard %d bytes and %v over a dead link", count, err)
	}
}

var cut = []Block{{"east", "west"}, {"west", "east"}}

func TestARoundTripTakesNoLessThanItShould(t *testing.T) {
	const rtt = 40 * time.Millisecond
	n := newNetwork(t, rtt)
	east, west := n.connect()
	began := time.Now()
	fmt.Fprint(east, "ping")
	n.hears(west, "ping")
	fmt.Fprint(west, "pong")
	n.hears(east, "pong")
	if took := time.Since(began); took < rtt {
		t.Errorf("a round trip took %v", took)
	}
}

func TestACutHoldsBytesAndEvenTheSendersDeath(t *testing.T) {
	n := newNetwork(t, time.Millisecond)
	east, west := n.connect()
	n.block(cut...)
	fmt.Fprint(east, "late")
	n.must(east.Close())
	n.hearsNothing(west)

	n.block()
	n.hears(west, "late")
	if _, err := west.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("after the last byte came %v", err)
	}
}

func TestADialHangsDuringACutWhetherOrNotAnyoneListens(t *testing.T) {
	n := newNetwork(t, time.Millisecond)
	n.block(cut...)
	toLiving := n.ask(n.west.Addr().String())
	n.hearsNothing(toLiving)
	n.block()
	n.hears(toLiving, joined)

	n.block(cut...)
	n.must(n.west.Close())
	toDead := n.ask(n.west.Addr().String())
	n.hearsNothing(toDead)
	n.block()
	n.hears(toDead, "HTTP/1.1 502")
}

func TestABlockIsOneWay(t *testing.T) {
	n := newNetwork(t, time.Millisecond)
	east, west := n.connect()
	n.block(Block{"east-0", "west"})
	fmt.Fprint(east, "held")
	fmt.Fprint(west, "passes")
	n.hears(east, "passes")
	n.hearsNothing(west)
}

func TestMoreThanAWindowArrivesInOrder(t *testing.T) {
	n := newNetwork(t, 2*time.Millisecond)
	east, west := n.connect()
	var text []byte
	for i := 0; len(text) < 2*windowBytes; i++ {
		text = fmt.Appendf(text, "%64d", i)
	}
	go func() { _, _ = east.Write(text) }()
	n.hears(west, string(text))
}

func TestTheLinkIsNoOpenProxy(t *testing.T) {
	n := newNetwork(t, time.Millisecond)
	n.hears(n.ask(n.listen().Addr().String()), "HTTP/1.1 403")
}

// BenchmarkRoundTrip shows how near the link comes to the 70 ms that it is asked for.
func BenchmarkRoundTrip(b *testing.B) {
	n := newNetwork(b, 70*time.Millisecond)
	east, west := n.connect()
	go func() { _, _ = io.Copy(west, west) }()
	for b.Loop() {
		fmt.Fprint(east, "ping")
		n.hears(east, "ping")
	}
}
