package process

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/quiet"
)

// BenchmarkHeartbeatInAFlood times a round trip between two loops, while 300 connections pipeline requests to an HTTP
// server that limits nothing. Run it with -cpu 2 -benchtime 10x.
func BenchmarkHeartbeatInAFlood(b *testing.B) {
	for _, name := range []string{"yielding", "unyielding"} {
		b.Run(name, func(b *testing.B) {
			near, remote := start(b, "east-0", machine.East), start(b, "east-1", machine.East)
			near.reach(b, remote, machine.TopicHeartbeat)
			answered := make(chan struct{})
			remote.Call(func() {
				remote.Handle(machine.TopicLease, func(from machine.Sender, _ []byte) { remote.Send(from.Peer, machine.TopicLease, nil) })
			})
			near.Call(func() { near.Handle(machine.TopicLease, func(machine.Sender, []byte) { close(answered) }) })
			if name == "yielding" {
				flood(b, remote.YieldToLoop)
			} else {
				flood(b, nil)
			}
			for b.Loop() {
				near.Call(func() {
					answered = make(chan struct{})
					near.Send(remote.self.Peer, machine.TopicLease, nil)
				})
				<-answered
				b.StopTimer()
				time.Sleep(longestRest) // so that the callers are running again
				b.StartTimer()
			}
		})
	}
}

func flood(b *testing.B, yield func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	server := &http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(quiet.Listener{Listener: listener, Yield: yield}) }()
	b.Cleanup(func() { _ = server.Close() })
	requests := bytes.Repeat([]byte("GET / HTTP/1.1\r\nHost: h\r\n\r\n"), 10_000)
	var conns []net.Conn
	for range 300 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		must(b, err)
		b.Cleanup(func() { _ = conn.Close() })
		conns = append(conns, conn)
	}
	for _, conn := range conns {
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		go func() {
			for err := error(nil); err == nil; {
				_, err = conn.Write(requests)
			}
		}()
	}
	time.Sleep(time.Second)
}
