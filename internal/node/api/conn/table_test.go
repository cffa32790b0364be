package conn

import (
	"bytes"
	"net"
	"runtime"
	"sync"
	"testing"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/node/api/gate"
)

// remote is a connection from an address.
type remote struct {
	net.Conn
	address string
}

func (r remote) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(r.address)} }

// opener returns a table of 8 MiB, and a function that adds a connection to it: a stranger's if the credential is empty.
func opener() (*Table, func(address, credential string, held int) *Connection) {
	usage := &quota.Usage{}
	table := NewTable(gate.New(usage, 1, 1), usage, 8<<20)
	return table, func(address, credential string, held int) *Connection {
		near, _ := net.Pipe()
		c := table.Open(remote{near, address})
		if credential != "" {
			c.UsedBy(credential)
		}
		c.Hold(held)
		return c
	}
}

func TestTheCredentialThatHoldsMostLosesConnections(t *testing.T) {
	table, open := opener()
	operator, importer, firstOfMany := open("", "operator", 0), open("", "importer", 2<<20), open("", "hog", 256<<10)
	for range 40 {
		open("", "hog", 256<<10)
	}
	if held := table.Known.held.Load(); operator.IsClosed() || importer.IsClosed() || !firstOfMany.IsClosed() || held > table.Known.Limit {
		t.Errorf("closed: the operator's %v, the importer's %v, the hog's %v; %d bytes are held", operator.IsClosed(), importer.IsClosed(), firstOfMany.IsClosed(), held)
	}
}

func TestStrangersCrowdOutOnlyStrangersFromTheirOwnAddress(t *testing.T) {
	table, open := opener()
	application, slowOperator, firstOfMany := open("192.0.2.2", "shop", 7<<20), open("192.0.2.1", "", 0), open("192.0.2.2", "", 0)
	stall := func(c *Connection) {
		c.heard.Store(true)
		c.HadItsChance()
	}
	stall(slowOperator)
	stall(firstOfMany)
	for range longStall - 1 {
		for range 10 {
			stall(open("192.0.2.2", "", 0))
		}
		table.evictStalled(1000, 1000)
	}
	if application.IsClosed() || slowOperator.IsClosed() || !firstOfMany.IsClosed() {
		t.Errorf("closed: the application's %v, the operator's %v, the flood's first %v", application.IsClosed(), slowOperator.IsClosed(), firstOfMany.IsClosed())
	}
}

// A flood goes on growing while the table chooses whom to close, and those who grew wait for their own turn at it.
func TestNoBystanderIsClosedForWhatAFloodTookDuringAnEviction(t *testing.T) {
	table, open := opener()
	operator, hog := open("", "operator", 0), open("", "hog", 0)
	var evicting sync.WaitGroup
	operator.mu.Lock()
	evicting.Go(func() { hog.Hold(8 << 20) })
	await(func() bool {
		stacks := make([]byte, 1<<20)
		return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*Table).weigh"))
	})
	table.Known.held.Add(8 << 20)
	operator.mu.Unlock()
	evicting.Wait()
	if operator.IsClosed() || !hog.IsClosed() {
		t.Errorf("closed: the operator's %v, the hog's %v", operator.IsClosed(), hog.IsClosed())
	}
}
