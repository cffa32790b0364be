package conn

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/test/knownissue"
)

const honestRequest = "GET /v1/tenants/acme/records/k HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer t\r\n\r\n"

// smallDoor is a server whose pool has room for only a few strangers.
type smallDoor struct {
	*testServer
	t *testing.T
}

const smallDoorStrangers = 16

func startSmallDoor(t *testing.T, yield func()) smallDoor {
	s := newTestServer()
	s.connections.Strangers.Limit = smallDoorStrangers * QuietBytes
	s.serve(t, nil, yield)
	return smallDoor{s, t}
}

func (d smallDoor) send(text string) net.Conn {
	conn := must(net.Dial("tcp", d.address))
	d.t.Cleanup(func() { conn.Close() })
	must(io.WriteString(conn, text))
	return conn
}

func (d smallDoor) expectAnswer(who string, conn net.Conn) {
	d.t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		d.t.Fatalf("%s: %v", who, err)
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		d.t.Errorf("%s: %s", who, response.Status)
	}
}

// awaitWaiting returns once the lobby has so many newcomers.
func (d smallDoor) awaitWaiting(newcomers int) {
	await(func() bool {
		d.connections.lobby.mu.Lock()
		defer d.connections.lobby.mu.Unlock()
		return len(d.connections.lobby.waiting) == newcomers
	})
}

// The node's loop is late, so each connection stops just after it has read its request, and others press to come in.
func TestNoStrangerIsClosedForTimeThatTheNodeTook(t *testing.T) {
	var loopIsLate sync.RWMutex
	loopIsLate.Lock()
	d := startSmallDoor(t, func() {
		loopIsLate.RLock()
		defer loopIsLate.RUnlock()
	})
	var conns []net.Conn
	for range 3 * smallDoorStrangers {
		conns = append(conns, d.send(honestRequest))
	}
	await(func() bool { return d.connections.Strangers.held.Load() > d.connections.Strangers.Limit*3/4 })
	lobby := d.connections.lobby
	for range 2 * longStall { // as many checks as four seconds would have
		lobby.check()
	}
	loopIsLate.Unlock()
	for _, conn := range conns {
		d.expectAnswer("a caller whose request was there all along", conn)
	}
}

func TestStrangersWhoStallMakeRoomAndSilentOnesNeedNone(t *testing.T) {
	d := startSmallDoor(t, nil)
	var slow []net.Conn
	for range 3 * smallDoorStrangers {
		slow = append(slow, d.send(""))
	}
	d.awaitWaiting(len(slow) - smallDoorStrangers/4)
	for range smallDoorStrangers {
		d.send("GET /healthz HTTP/1.1\r\n")
	}
	d.expectAnswer("a caller behind those who stall", d.send(honestRequest))
	if d.connections.evicted.Load() == 0 {
		t.Error("nobody made room for it")
	}
	for _, conn := range slow {
		must(io.WriteString(conn, honestRequest))
	}
	for _, conn := range slow {
		d.expectAnswer("a caller who was slow to speak", conn)
	}
}

// Each has half sent a message that is larger than its address's share.
// The caller's request comes in two packets, and the lobby makes two seconds' worth of checks between them.
func TestASlowCallerOutlastsAFloodFromItsOwnAddress(t *testing.T) {
	knownissue.Expect(t, 790, "the slow caller: ")
	d := startSmallDoor(t, nil)
	const half = len(honestRequest) / 2
	slow := d.send(honestRequest[:half])
	for range 3 * smallDoorStrangers {
		d.send(honestRequest[:half])
	}
	await(func() bool {
		d.connections.lobby.check()
		return d.connections.evicted.Load() >= smallDoorStrangers
	})
	_, _ = io.WriteString(slow, honestRequest[half:]) // The read tells of a failure.
	d.expectAnswer("the slow caller", slow)
}

func TestStrangersWhoBeginLargeMessagesAreNotMadeToQueue(t *testing.T) {
	table, open := opener()
	first, second := open("192.0.2.1", "", 0), open("192.0.2.1", "", 0)
	for _, c := range []*Connection{first, second} {
		defer c.Close()
		c.Arrived(max(int(table.Strangers.share()), smallInbound) + 1)
	}
	read := make(chan error, 2)
	go func() {
		for _, c := range []*Connection{first, second} {
			_, err := c.Receive(strings.NewReader("x"), make([]byte, 1), 0)
			read <- err
		}
	}()
	for range 2 {
		select {
		case err := <-read:
			must(0, err)
		case <-time.After(time.Minute):
			t.Fatal("a stranger waits for another, and the lobby takes that for the node's time")
		}
	}
}

func TestAStrangersDeadlineDoesNotRunWhileTheNodeIsLate(t *testing.T) {
	table, _ := opener()
	listener := table.Listen(must(net.Listen("tcp", "127.0.0.1:0")))
	defer listener.Close()
	caller := must(net.Dial("tcp", listener.Addr().String()))
	defer caller.Close()
	must(io.WriteString(caller, "hello"))
	c := must(listener.Accept())
	defer c.Close()
	for _, step := range []func([]byte) (int, error){c.Read, c.Write} {
		must(0, c.SetDeadline(time.Now())) // as if it had been set before a long wait for a turn
		if _, err := step(make([]byte, 1)); err != nil {
			t.Error(err)
		}
	}
}

func TestAConnectionWhoseAnswersCannotBeSentIsClosed(t *testing.T) {
	table, _ := opener()
	near, distant := net.Pipe()
	c := table.Open(remote{near, "192.0.2.1"})
	distant.Close()
	if _, err := c.Write([]byte("an answer")); err == nil || !c.IsClosed() {
		t.Errorf("the write got %v, and the connection's calls may go on", err)
	}
}

func TestAHandshakeThatIsHalfSentIsChargedFor(t *testing.T) {
	const sent = 64 << 10
	table, _ := opener()
	near, distant := net.Pipe()
	c := table.Open(remote{near, "192.0.2.1"})
	defer c.Close()
	go distant.Write(make([]byte, sent))
	must(io.ReadFull(c, make([]byte, sent)))
	if held := table.Strangers.held.Load(); held < QuietBytes+sent {
		t.Errorf("it is charged for %d bytes", held)
	}
}

func TestAddressesTakeTurnsInTheLobby(t *testing.T) {
	table, _ := opener()
	var waiting []*newcomer
	for _, address := range []string{"flood", "flood", "flood", "operator"} {
		waiting = append(waiting, &newcomer{address: address, spoke: true, listener: &listener{}})
	}
	if ready, _ := table.lobby.listenTo(waiting); ready[1].address != "operator" {
		t.Error("a newcomer waits behind all those of another address")
	}
}

// The caller comes in while the pool is nearly empty, and is slow to begin. A flood has come by the time that it is half way through its handshake.
func TestTheSilenceBeforeAStrangersFirstWordIsNoStall(t *testing.T) {
	table, _ := opener()
	listener := table.Listen(must(net.Listen("tcp", "127.0.0.1:0")))
	defer listener.Close()
	caller := must(net.Dial("tcp", listener.Addr().String()))
	defer caller.Close()
	c := must(listener.Accept()).(*Connection)
	defer c.Close()
	table.Strangers.Limit = QuietBytes // so it is past the half of the pool that may stall in peace
	go io.Copy(io.Discard, c)
	check := func(times int) {
		await(c.stalling)
		for range times {
			table.evictStalled(1, 1)
		}
	}
	check(longStall)
	must(io.WriteString(caller, "hello"))
	await(c.heard.Load)
	if check(shortStall - 1); c.IsClosed() {
		t.Fatal("it was closed before it had stalled for as long as any stranger may")
	}
	if check(1); !c.IsClosed() {
		t.Error("it may stall for ever")
	}
}
