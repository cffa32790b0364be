package conn

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/process"
)

func startPeer(t *testing.T, name string) *process.Process {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	p := must(process.Start(process.Config{
		Name: name, Peer: machine.Peer{Site: machine.East, Address: listener.Addr().String()},
		Listener: GuardPeers(listener), Log: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(func() { p.Close(func() {}) })
	return p
}

func TestSilentStrangersDoNotKeepAPeerOut(t *testing.T) {
	const strangers = 3500
	dialler, besieged := startPeer(t, "east-0"), startPeer(t, "east-1")
	var heard atomic.Bool
	besieged.Call(func() { besieged.Handle(machine.TopicHeartbeat, func(machine.Sender, []byte) { heard.Store(true) }) })

	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	var opened atomic.Int64
	for range strangers {
		flood.Go(func() {
			for ctx.Err() == nil {
				if conn, err := new(net.Dialer).DialContext(ctx, "tcp", besieged.Self().Address); err == nil {
					opened.Add(1)
					forget := context.AfterFunc(ctx, func() { conn.Close() })
					io.Copy(io.Discard, conn)
					forget()
					conn.Close()
				}
			}
		})
	}
	await(func() bool { return opened.Load() >= strangers || ctx.Err() != nil })
	for ; !heard.Load(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("the peer was never let in")
		}
		dialler.Call(func() { dialler.Send(besieged.Self().Peer, machine.TopicHeartbeat, nil) })
	}
}
