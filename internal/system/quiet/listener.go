package quiet

import "net"

// Listener accepts TCP connections that are read and written quietly.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if tcp, ok := accepted.(*net.TCPConn); ok {
		return conn{tcp, NewStream(tcp)}, nil
	}
	return accepted, err
}

type conn struct {
	net.Conn
	stream *Stream
}

func (c conn) Read(p []byte) (int, error)  { return c.stream.Read(p) }
func (c conn) Write(p []byte) (int, error) { return c.stream.Write(p) }
