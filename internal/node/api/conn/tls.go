package conn

import (
	"errors"
	"net"
	"sync/atomic"
)

// Once a connection has been judged, bytes are charged for as they come out of TLS. But TLS keeps a message of its own until it is whole,
// even after the handshake, and that may take half a megabyte. No honest caller sends more than a few bytes of those. So TLS may read
// only recordBytes, which is the largest record and a little more, before something has to come out.
const recordBytes = 20 << 10

var errKeptByTLS = errors.New("the caller has sent a large message that is only for TLS")

// TLS keeps a parsed hello until the handshake ends. A list of tiny items takes parsedHelloBytes for each of its bytes.
// An honest hello has about usualHelloBytes, and is part of QuietBytes.
const (
	alertRecord      = 21 // TLS skips a warning that comes before the hello
	handshakeRecord  = 22
	parsedHelloBytes = 12
	usualHelloBytes  = 2 << 10
)

// handshake is what a caller has sent, if it began with a hello and nothing has yet come out of TLS.
type handshake struct {
	begun            atomic.Bool
	arrived, charged atomic.Int64
}

func (c *Connection) noteHello(read []byte) {
	if len(read) > 0 && !c.secured.Load() && (c.handshake.begun.Load() || !c.wasRead && (read[0] == handshakeRecord || read[0] == alertRecord)) {
		c.handshake.begun.Store(true)
		c.handshake.arrived.Add(int64(len(read)))
	}
}

// chargeForHello is called before each write. TLS answers only what it has parsed, so a first request that is arriving is not taken for a hello.
func (c *Connection) chargeForHello() {
	if c.handshake.begun.Load() && !c.secured.Load() {
		due := parsedHelloBytes * max(0, c.handshake.arrived.Load()-usualHelloBytes)
		c.Hold(int(due - c.handshake.charged.Swap(due)))
	}
}

// mostWritesOfTLS is how many changes of key TLS may answer on one connection. An honest caller asks for one in many gigabytes.
// If those answers could fill the socket, a thousand readers could be made to wait there, lose their turns, and go on all at once.
const mostWritesOfTLS = 16

// tlsWritesTooOften is called before each write.
func (c *Connection) tlsWritesTooOften() bool {
	return c.secured.Load() && c.Answering.Load() == 0 && c.writesOfTLS.Add(1) > mostWritesOfTLS
}

// decrypted is a connection above TLS.
type decrypted struct {
	net.Conn
	raw *Connection
}

// Decrypted wraps the TLS that reads from this connection, so that what TLS keeps is bounded.
func (c *Connection) Decrypted(above net.Conn) net.Conn { return decrypted{above, c} }

func (c decrypted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		if !c.raw.secured.Swap(true) {
			c.raw.buffered.Store(0) // TLS never gives back the room that a large hello took, so the charge for that stays.
			c.raw.Hold(-int(c.raw.handshake.charged.Swap(0)))
		}
		c.raw.undecrypted.Store(0)
	}
	return n, err
}

// readSocket reads no more than TLS may keep.
func (c *Connection) readSocket(p []byte) (int, error) {
	if !c.secured.Load() {
		return c.readAndTime(p)
	}
	left := recordBytes - int(c.undecrypted.Load())
	if left <= 0 {
		return 0, errKeptByTLS
	}
	n, err := c.readAndTime(p[:min(len(p), left)])
	c.undecrypted.Add(int64(n))
	return n, err
}
