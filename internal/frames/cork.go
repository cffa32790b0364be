package frames

import (
	"io"
	"net"
	"sync"
)

const (
	// corkBytes is the most that a Cork holds back.
	corkBytes = 64 << 10
	// recordBytes is the most that TLS puts in one record.
	recordBytes = 16 << 10
)

// Cork sits beneath TLS, which writes each record by itself. A batch of twenty answers is two records, and
// would be two system calls and two packets.
type Cork struct {
	net.Conn

	mu   sync.Mutex // TLS also writes when it reads an alert or a new key
	held *[]byte    // nil unless WriteThrough is at work
}

var spareCorks = sync.Pool{New: func() any { return new(make([]byte, 0, corkBytes)) }}

// WriteThrough writes to the TLS connection above, and has the records leave together. Calls must not overlap.
func (c *Cork) WriteThrough(above io.Writer, p []byte) (int, error) {
	if len(p) <= recordBytes {
		return above.Write(p)
	}
	c.mu.Lock()
	c.held = spareCorks.Get().(*[]byte)
	c.mu.Unlock()
	n, err := above.Write(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		err = c.flush()
	}
	*c.held = (*c.held)[:0]
	spareCorks.Put(c.held)
	c.held = nil
	return n, err
}

func (c *Cork) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held != nil && len(*c.held)+len(p) > corkBytes {
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	if c.held == nil || len(p) > corkBytes {
		return c.Conn.Write(p)
	}
	*c.held = append(*c.held, p...)
	return len(p), nil
}

func (c *Cork) flush() (err error) {
	if len(*c.held) > 0 {
		_, err = c.Conn.Write(*c.held)
	}
	*c.held = (*c.held)[:0]
	return err
}
