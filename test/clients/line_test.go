package clients

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/clusterfile"
)

// line is a narrow way to one node. Like a proxy's, its buffers take much of a request at once.
type line struct {
	t              *testing.T
	bytesPerSecond int
	uploaded       atomic.Int64
}

// to returns a node's addresses at the near end of the line.
func (l *line) to(node clusterfile.Node) clusterfile.Node {
	return clusterfile.Node{HTTP: "http://" + l.serve(strings.TrimPrefix(node.HTTP, "http://")), GRPC: l.serve(node.GRPC)}
}

func (l *line) serve(address string) string {
	listener, err := new(net.ListenConfig).Listen(l.t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := new(net.Dialer).DialContext(l.t.Context(), "tcp", address)
			if err != nil {
				_ = near.Close()
				continue
			}
			go l.carry(far, near, &l.uploaded)
			go l.carry(near, far, new(atomic.Int64))
		}
	}()
	return listener.Addr().String()
}

func (l *line) carry(to io.WriteCloser, from io.Reader, carried *atomic.Int64) {
	defer to.Close()
	buffer := make([]byte, 8<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		time.Sleep(time.Duration(n) * time.Second / time.Duration(l.bytesPerSecond))
		carried.Add(int64(n))
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}
