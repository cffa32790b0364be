package process

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestOnlyAHandshakeIsSentInPieces(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	near, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	must(t, err)
	defer near.Close()
	far, err := listener.Accept()
	must(t, err)
	defer far.Close()

	writes := prometheus.NewCounter(prometheus.CounterOpts{Name: "writes"})
	s := newSocket(near.(*net.TCPConn), nil, writes)
	sent := bytes.Repeat([]byte("1234567"), 400)
	for _, want := range []float64{3, 3 + 1} {
		_, err = s.Write(sent)
		must(t, err)
		_, err = s.flush(waiting)
		must(t, err)
		got := make([]byte, len(sent))
		_, err = io.ReadFull(far, got)
		must(t, err)
		if !bytes.Equal(got, sent) || value(writes) != want {
			t.Fatalf("after %v writes, want %v, the bytes are intact: %v", value(writes), want, bytes.Equal(got, sent))
		}
		s.gather()
	}
}
