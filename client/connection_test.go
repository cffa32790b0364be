package client_test

import (
	"bytes"
	"context"
	"net"
	"net/http/httptrace"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// narrowLine carries a MiB in over a second, each way.
type narrowLine struct{ net.Conn }

const (
	linePacket = 4 << 10
	lineGap    = 5 * time.Millisecond
)

func (l narrowLine) Read(p []byte) (int, error) {
	time.Sleep(lineGap)
	return l.Conn.Read(p[:min(len(p), linePacket)])
}

func (l narrowLine) Write(p []byte) (int, error) {
	for packet := range slices.Chunk(p, linePacket) {
		time.Sleep(lineGap)
		if _, err := l.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func TestBytesThatAreStillMovingAreNotSilence(t *testing.T) {
	t.Parallel()
	large := bytes.Repeat([]byte("1"), 1<<20)
	east := stage(t, func(r *pb.Request) *pb.Response {
		if r.GetGet() != nil {
			return &pb.Response{Body: &pb.Response_Get{Get: &pb.GetResponse{Value: large}}}
		}
		return echo(r)
	})
	dial := func(ctx context.Context, _ pb.Region, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return narrowLine{conn}, err
	}
	c := open(t, client.Config{East: []string{east[0].address}, Token: adminToken, Dial: dial})
	put := write()
	put.GetCommit().Ops[0].Value = large
	for what, request := range map[string]*pb.Request{"answer": read("k"), "request": put} {
		// A busy machine may keep a node silent once. The line alone would do so every time.
		crossed := false
		for try := 0; try < 3 && !crossed; try++ {
			result := send(c, client.Call{Request: request})
			crossed = result.Err == nil && result.Attempts == 1
		}
		if !crossed {
			t.Errorf("a large %s never crossed the line in one attempt", what)
		}
	}
}

func TestALookupMayOutlastASilentNameserver(t *testing.T) {
	t.Parallel()
	east := stage(t, echo)
	dial := func(ctx context.Context, _ pb.Region, address string) (net.Conn, error) {
		lookup := httptrace.ContextClientTrace(ctx) // Package net reports to it in the same way.
		lookup.DNSStart(httptrace.DNSStartInfo{})
		time.Sleep(5200 * time.Millisecond)
		lookup.DNSDone(httptrace.DNSDoneInfo{})
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	c := open(t, client.Config{East: []string{east[0].address}, Token: adminToken, Dial: dial})
	if err := c.Knock(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Routes(t.Context()); err != nil {
		t.Fatal(err)
	}
}
