package hostile

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/frames"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// These attacks need no token.

func pipelinedProbes(a *assault) {
	requests := slices.Repeat([]byte("GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n"), 1000)
	a.from(300, func(target clusterfile.Node) { a.pump(target.HTTP, requests) })
}

func consoleRanges(a *assault) {
	request := "GET /console/pages/ledger.js HTTP/1.1\r\nHost: h\r\nRange: bytes=0-0" + strings.Repeat(",0-0", 3500) + "\r\n\r\n"
	a.from(200, func(target clusterfile.Node) { a.pump(target.HTTP, []byte(request)) })
}

// peerHandshakes replays the opening of a handshake, which costs the attacker nothing. Every other one offers only the dearest curve.
func peerHandshakes(a *assault) {
	for _, curve := range []tls.CurveID{tls.CurveP521, tls.X25519MLKEM768} {
		near, remote := net.Pipe()
		go tls.Client(near, &tls.Config{ServerName: "h", CurvePreferences: []tls.CurveID{curve}}).HandshakeContext(a.ctx)
		hello := make([]byte, 4096)
		hello = hello[:must(remote.Read(hello))]
		a.from(500, func(target clusterfile.Node) {
			for a.ctx.Err() == nil {
				if conn, err := net.Dial("tcp", target.Peer); err == nil {
					_ = conn.(*net.TCPConn).SetLinger(0)
					_, _ = conn.Write(hello)
					_, _ = conn.Read(make([]byte, 1))
					_ = conn.Close()
				}
			}
		})
	}
}

// madeUpTokens claims to be gateways, whose every request has a token of its own to be judged. It tries HTTP as well.
func madeUpTokens(a *assault) {
	var requests []*pb.Request
	var overHTTP []byte
	for i := range 256 {
		requests = append(requests, &pb.Request{Bearer: fmt.Sprint("hp_", i), Body: get(hog, "").Body})
		overHTTP = fmt.Appendf(overHTTP, "%s\r\n", head("GET", "/v1/routes", fmt.Sprint("hp_", i)))
	}
	wire := slices.Concat([]byte(frames.Preface), frames.Wrap([]byte(frames.Gateway), false), frames.Wrap(batch(1, requests...), false))
	a.from(500, func(target clusterfile.Node) { a.hold(target.GRPC, wire) })
	a.from(100, func(target clusterfile.Node) { a.pump(target.HTTP, overHTTP) })
}

func scrapesLeftUnread(a *assault) {
	requests := slices.Repeat([]byte("GET /metrics HTTP/1.1\r\nHost: h\r\n\r\n"), 500)
	a.from(16, func(target clusterfile.Node) { a.hold(target.HTTP, requests) })
}

// badContentTypes has gRPC refuse calls by itself, before any of our code has seen them, and reads none of the refusals.
func badContentTypes(a *assault) {
	a.from(6, func(target clusterfile.Node) {
		conn := a.connect(target.GRPC)
		if conn == nil {
			return
		}
		_ = conn.(*net.TCPConn).SetReadBuffer(4096)
		wire, headers := bytes.NewBuffer(calls(0, "", "", 0, nil)), new(bytes.Buffer)
		framer, encoder := http2.NewFramer(wire, nil), hpack.NewEncoder(headers)
		for id := uint32(1); ; id += 2 {
			headers.Reset()
			for _, field := range [][2]string{{":method", "POST"}, {":path", pb.Homeport_Get_FullMethodName}, {"content-type", strings.Repeat("x", 3000)}} {
				_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
			}
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headers.Bytes(), EndHeaders: true})
			if wire.Len() > 16<<10 {
				if _, err := wire.WriteTo(conn); err != nil {
					return
				}
			}
		}
	})
}

func endlessHeadersFromStrangers() []byte {
	wire := []byte("GET /healthz HTTP/1.1\r\n")
	for i := range 300 {
		wire = fmt.Appendf(wire, "%x:\r\n", i)
	}
	return wire
}

// connect returns a connection that is closed when the attack ends, or nil.
func (a *assault) connect(address string) net.Conn {
	conn, err := new(net.Dialer).DialContext(a.ctx, "tcp", strings.TrimPrefix(address, "http://"))
	if err != nil {
		return nil
	}
	context.AfterFunc(a.ctx, func() { _ = conn.Close() })
	return conn
}

// pump sends the same bytes over and over, and reads the answers.
func (a *assault) pump(address string, sent []byte) {
	conn := a.connect(address)
	if conn == nil {
		return
	}
	defer conn.Close()
	a.attackers.Go(func() { _, _ = io.Copy(io.Discard, conn) })
	for {
		if _, err := conn.Write(sent); err != nil {
			return
		}
	}
}
