package api

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/node/api/conn"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestDataIsCountedHoweverItsFramesArrive(t *testing.T) {
	wire := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(wire, nil)
	_ = framer.WriteSettings()
	_ = framer.WriteData(1, false, make([]byte, 1000))
	_ = framer.WriteData(1, false, nil)
	_ = framer.WriteData(1, false, make([]byte, 7))
	_ = framer.WritePing(false, [8]byte{})
	_ = framer.WriteData(3, true, make([]byte, 16_000))
	s, _ := start(t, &script{})
	for size := 1; size < 100; size++ {
		near, _ := net.Pipe()
		raw := s.connections.Open(near)
		raw.UsedBy("shop")
		c := &grpcConnection{securedConnection: &securedConnection{raw: raw}, frameLeft: len(http2.ClientPreface)}
		call := &grpcCall{from: c, onWire: true}
		c.streams = map[uint32]*grpcCall{1: call, 3: call}
		rest := bytes.NewReader(wire.Bytes())
		c.reader = bufio.NewReader(readerFunc(func(p []byte) (int, error) { return rest.Read(p[:min(size, len(p))]) }))
		if !bytes.Equal(must(io.ReadAll(c)), wire.Bytes()) {
			t.Errorf("in pieces of %d, gRPC was given other bytes", size)
		}
		data, tinyFrames := call.unread, call.tinyFrames
		if data != 17_007 || tinyFrames != 1 {
			t.Errorf("in pieces of %d, %d bytes and %d tiny frames were counted", size, data, tinyFrames)
		}
	}
}

// A count that crept up would in the end have a healthy connection closed.
func TestABusyConnectionEndsUpHoldingNothing(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record(make([]byte, 100_000)) }))
	homeport, ctx := pb.NewHomeportClient(dial(t, s)), bearing(t, tenantToken)
	stream := must(homeport.Exchange(ctx))
	await(func() bool { return s.connections.Known.Held() > conn.QuietBytes+grpcStreamBytes })
	quiet := s.connections.Known.Held()
	for range 100 {
		must(homeport.Get(ctx, &pb.GetRequest{Tenant: "acme", Key: "k"}))
		for _, requests := range [][]*pb.Request{{get(1, "acme")}, {get(2, "rival")}, nil} {
			_ = stream.Send(&pb.RequestBatch{Requests: requests})
			must(stream.Recv())
		}
	}
	await(func() bool {
		return s.connections.Known.Held() == quiet && s.memory.Held() == 0
	})
}

// The charge decides how many connections a node keeps: 10,000 must fit in the 512 MiB that a node of 4 GiB has for them.
func TestAQuietConnectionTakesNoMoreThanItIsChargedFor(t *testing.T) {
	const count = 200
	if 10_000*conn.QuietBytes > 512<<20 {
		t.Error("10,000 connections do not fit")
	}
	batch := frames.Wrap(codec.Encode(&pb.RequestBatch{Requests: slices.Repeat([]*pb.Request{get(1, "acme")}, 50)}), false)
	for name, sent := range map[string]string{
		"HTTP":   "GET /v1/tenants/acme/records/k HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer " + tenantToken + "\r\n\r\n",
		"frames": frames.Preface + string(frames.Wrap([]byte("Bearer "+tenantToken), false)) + string(batch),
		"gRPC":   http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00",
	} {
		s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go map[bool]func(net.Listener) error{true: s.ServeHTTPOn, false: s.ServeGRPCOn}[name == "HTTP"](listener)
		before := liveBytes()
		for range count {
			conn := must(net.Dial("tcp", listener.Addr().String()))
			defer conn.Close()
			must(io.WriteString(conn, sent))
			must(conn.Read(make([]byte, 1)))
		}
		const tlsBytes = 8 << 10
		took := (liveBytes()-before)/count + tlsBytes
		if t.Logf("%s: %d bytes", name, took); took > conn.QuietBytes {
			t.Errorf("a quiet connection of %s takes %d bytes", name, took)
		}
	}
}

// gRPC refuses a call with a bad content type before any of our code sees it, and quotes the type in a refusal that it queues.
func TestACallerWhoTakesNoAnswersIsNotReadFrom(t *testing.T) {
	t.Run("a stranger", func(t *testing.T) {
		sendBadContentTypes(t, func(caller net.Conn) *http2.Framer {
			must(io.WriteString(caller, http2.ClientPreface))
			framer := http2.NewFramer(caller, nil)
			must(0, framer.WriteSettings())
			return framer
		})
	})
	t.Run("with a token", func(t *testing.T) { sendBadContentTypes(t, beginCommit) })
}

func sendBadContentTypes(t *testing.T, open func(net.Conn) *http2.Framer) {
	s, _ := start(t, &script{})
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.ServeGRPCOn(listener)
	caller := must(net.Dial("tcp", listener.Addr().String()))
	defer caller.Close()
	before, headers := liveBytes(), new(bytes.Buffer)
	framer, encoder := open(caller), hpack.NewEncoder(headers)
	const calls, typeBytes = 10_000, 8 << 10
	for id := uint32(3); id < 2*calls; id += 2 {
		headers.Reset()
		must(0, encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: strings.Repeat("\\", typeBytes)}))
		must(0, caller.SetWriteDeadline(time.Now().Add(time.Second)))
		if framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headers.Bytes(), EndHeaders: true}) != nil {
			break
		}
	}
	if took := liveBytes() - before; took > calls*typeBytes/10 {
		t.Errorf("the node holds %d MiB for one caller", took>>20)
	}
	if s.connections.Evicted() > 0 {
		t.Error("the node read on until the refusals had filled a pool")
	}
}

func TestAMessageHalfSentIsChargedWhateverTheSizeOfItsFrames(t *testing.T) {
	const sent, unrelatedBytes = 500_000, 256 << 10
	for _, frameBytes := range []int{4, tinyFrameBytes, 1025, 4097} {
		s, _ := start(t, &script{})
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go s.ServeGRPCOn(listener)
		caller := must(net.Dial("tcp", listener.Addr().String()))
		defer caller.Close()
		framer := beginCommit(caller)
		await(func() bool { return s.connections.Known.Held() >= conn.QuietBytes+grpcCallBytes })
		before := liveBytes()
		for piece := range slices.Chunk(append(binary.BigEndian.AppendUint32([]byte{0}, 2*sent), make([]byte, sent)...), frameBytes) {
			must(0, framer.WriteData(1, false, piece))
		}
		must(0, framer.WritePing(false, [8]byte{}))
		for must(framer.ReadFrame()).Header().Type != http2.FramePing {
		}
		if took, charged := liveBytes()-before, s.connections.Known.Held(); took > charged*3/2+unrelatedBytes {
			t.Errorf("in frames of %d it took %d bytes, and was charged for %d", frameBytes, took, charged)
		}
	}
}

// beginCommit sends the headers of a call on stream 1.
func beginCommit(conn net.Conn) *http2.Framer {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", pb.Homeport_Commit_FullMethodName},
		{"content-type", "application/grpc"}, {"authorization", "Bearer " + tenantToken}, {"host", "h"}} {
		must(0, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	must(conn.Write([]byte(http2.ClientPreface)))
	framer := http2.NewFramer(conn, conn)
	must(0, framer.WriteSettings())
	must(0, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers.Bytes(), EndHeaders: true}))
	return framer
}

func liveBytes() int64 {
	runtime.GC()
	runtime.GC() // which empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

func TestRequestsThatNeedNoTokenKeepNoConnectionOfARevokedOne(t *testing.T) {
	backend := answering(func(*pb.Request) *pb.Response { return record([]byte("1")) })
	s, _ := start(t, backend)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.ServeHTTPOn(listener)
	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	closes := func(request string) bool {
		must(io.WriteString(conn, request))
		answer := must(http.ReadResponse(bufio.NewReader(conn), nil))
		defer answer.Body.Close()
		return answer.Close
	}
	overGRPC := dial(t, s)
	must(pb.NewHomeportClient(overGRPC).Get(bearing(t, tenantToken), &pb.GetRequest{Tenant: "acme", Key: "k"}))
	if closes("GET /v1/tenants/acme/records/k HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer "+tenantToken+"\r\n\r\n") || closes(probe) {
		t.Fatal("the connection was closed while its token was valid")
	}
	backend.revoked.Store(true)
	if !closes(probe) {
		t.Error("the connection of HTTP was kept")
	}
	if err := overGRPC.Invoke(t.Context(), "/other/Method", &pb.GetRequest{}, &pb.GetResponse{}); codeOf(err) != pb.Code_CODE_UNAUTHENTICATED {
		t.Errorf("a call that keeps the connection of gRPC from being idle got %v", err)
	}
}

func TestACallThatNeverEndsKeepsNoConnectionOfARevokedToken(t *testing.T) {
	backend := &script{}
	s, _ := start(t, backend)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.ServeGRPCOn(listener)
	caller := must(net.Dial("tcp", listener.Addr().String()))
	defer caller.Close()
	beginCommit(caller)
	await(func() bool { return s.connections.Known.Held() >= conn.QuietBytes+grpcCallBytes })
	backend.revoked.Store(true)
	must(0, caller.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.Copy(io.Discard, caller); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection was left open")
	}
}

// remote is a connection from an address.
type remote struct {
	net.Conn
	address string
}

func (r remote) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(r.address)} }

// Each frame has a turn of its own, and one read has hundreds. If only reads counted, then a pool full of such strangers would
// need millions of turns before the lobby could close any of them.
func TestFramesWithNoRequestEndAStrangersProbation(t *testing.T) {
	for protocol, send := range map[string]func(s *Server, count int){
		"HTTP/2": func(s *Server, count int) {
			c := newRawCaller(t, s)
			for range count {
				must(0, c.WriteWindowUpdate(0, 1))
			}
			c.settle()
		},
		"plain frames": func(s *Server, count int) {
			c := greet(t, s, frames.Gateway+" ")
			must(c.Write(make([]byte, count*frames.HeaderBytes))) // Each is a ping.
			c.receive()
		},
	} {
		for count, ends := range map[int]bool{8: false, 60: true} {
			s, _ := start(t, &script{})
			send(s, count)
			onProbation := s.connections.All()[0].OnProbation
			if ends {
				await(func() bool { return !onProbation() })
			} else if !onProbation() {
				t.Errorf("%s: %d frames, as an honest caller may send, ended it", protocol, count)
			}
		}
	}
}

const probe = "GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n"

func TestTLSAnswersOnlyAFewChangesOfKey(t *testing.T) {
	s, _ := start(t, &script{})
	near, far := net.Pipe()
	raw := s.connections.Open(near)
	raw.UsedBy("shop")
	go io.Copy(io.Discard, far)
	defer raw.Close()
	go far.Write([]byte{0})
	must(raw.Decrypted(near).Read(make([]byte, 1)))
	raw.HadItsChance()
	for range 100 {
		must((&conn.HTTPConnection{Conn: raw, Raw: raw}).Write([]byte{0}))
		must((&securedConnection{Conn: raw, raw: raw, cork: &frames.Cork{Conn: raw}}).Write([]byte{0}))
	}
	for range 100 {
		if _, err := raw.Write([]byte{0}); err != nil { // as TLS does, beneath those
			return
		}
	}
	t.Error("the connection was never closed")
}
