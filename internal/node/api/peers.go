package api

import (
	"net"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/node/api/gate"
)

// onlyStrangers returns a gate of one slot and a pool of so many bytes, for a port on which nobody shows a token.
func onlyStrangers(poolBytes int) *connections {
	usage := &quota.Usage{}
	_, files := callersFiles()
	return newConnections(gate.New(usage, 1, 1), usage, poolBytes, newcomerCounts(files))
}

// GuardPeers treats whoever dials the peers' port as any other stranger, until it has shown its certificate.
// The port has a gate of its own, since no flood on the other ports may keep a peer out.
func GuardPeers(listener net.Listener) net.Listener { return onlyStrangers(32 << 20).listen(listener) }

// Socket implements process.Stranger, as does Release.
func (c *connection) Socket() net.Conn { return c.Conn }

// Release ends the connection's turn and closes its account, and leaves it open.
func (c *connection) Release() {
	c.table.mu.Lock()
	c.table.transfer(c, nil)
	c.table.mu.Unlock()
	c.pause()
}
