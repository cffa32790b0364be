package conn

import (
	"net"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/node/api/gate"
)

// onlyStrangers returns a gate of one slot and a pool of so many bytes, for a port on which nobody shows a token.
func onlyStrangers(poolBytes int) *Table {
	usage := &quota.Usage{}
	_, files := callersFiles()
	return newTable(gate.New(usage, 1, 1), usage, poolBytes, newcomerCounts(files))
}

// GuardPeers treats whoever dials the peers' port as any other stranger, until it has shown its certificate.
// The port has a gate of its own, since no flood on the other ports may keep a peer out.
func GuardPeers(listener net.Listener) net.Listener { return onlyStrangers(32 << 20).Listen(listener) }

// Socket implements process.Stranger, as does Release.
func (c *Connection) Socket() net.Conn { return c.Conn }

// Release ends the connection's turn and closes its account, and leaves it open.
func (c *Connection) Release() {
	c.table.mu.Lock()
	c.table.transfer(c, nil)
	c.table.mu.Unlock()
	c.Pause()
}
