package hostile

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func commit(tenant string, ops ...*pb.Op) *pb.Request {
	return &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: tenant, Ops: ops}}}
}

func list(tenant, after string) *pb.Request {
	return &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{
		Tenant: tenant, After: pb.NilIfEmpty(after), WaitMs: 30_000,
	}}}
}

func get(tenant, after string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{
		Tenant: tenant, Key: "large-0", After: pb.NilIfEmpty(after), WaitMs: 30_000,
	}}}
}

func batch(copies int, requests ...*pb.Request) codec.Frame {
	return codec.Encode(&pb.RequestBatch{Requests: slices.Repeat(requests, copies)})
}

// padding returns a field that no message has.
func padding(size int) []byte {
	const unknownField = 1000
	return protowire.AppendBytes(protowire.AppendTag(nil, unknownField, protowire.BytesType), make([]byte, size))
}

// from starts so many attackers against each of East's nodes. One that returns starts again.
func (a *assault) from(attackers int, attack func(target clusterfile.Node)) {
	for _, target := range slices.Repeat(a.targets, attackers) {
		a.attackers.Go(func() {
			for attack(target); clock.Sleep(a.ctx, 500*time.Millisecond); {
				attack(target)
			}
		})
	}
}

func dial(target clusterfile.Node) (*grpc.ClientConn, error) {
	return grpc.NewClient(target.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Proto{}), grpc.MaxCallRecvMsgSize(1<<30)))
}

func bearing(ctx context.Context, token string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
}

// stream opens a gRPC call on a connection of its own, and gives it to use.
func (a *assault) stream(target clusterfile.Node, token, method string, use func(grpc.ClientStream)) {
	conn, err := dial(target)
	if err != nil {
		return
	}
	defer conn.Close()
	if stream, err := conn.NewStream(bearing(a.ctx, token), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method); err == nil {
		use(stream)
	}
}

// flood sends a batch over and over, on so many streams to each node, and reads the answers.
func (a *assault) flood(streams int, token string, pause time.Duration, frame codec.Frame) {
	a.from(streams, func(target clusterfile.Node) {
		a.stream(target, token, pb.Homeport_Exchange_FullMethodName, func(stream grpc.ClientStream) {
			a.attackers.Go(func() { a.readAnswers(stream) })
			for stream.SendMsg(frame) == nil && clock.Sleep(a.ctx, pause) {
			}
		})
	})
}

func (a *assault) readAnswers(stream grpc.ClientStream) {
	for frame := new(codec.Frame); stream.RecvMsg(frame) == nil; {
		var answers pb.ResponseBatch
		_ = answers.UnmarshalVTUnsafe(*frame)
		for _, answer := range answers.Responses {
			if answer.GetError().GetCode() != pb.Code_CODE_OVERLOADED {
				a.answers.Add(1)
			}
		}
	}
}

// floodUnread sends a message over and over, and never reads an answer.
func (a *assault) floodUnread(streams int, token, method string, frame codec.Frame) {
	a.from(streams, func(target clusterfile.Node) {
		a.stream(target, token, method, func(stream grpc.ClientStream) {
			for stream.SendMsg(frame) == nil {
			}
		})
	})
}

// hold sends some bytes, reads nothing, and keeps the connection open until the attack ends.
func (a *assault) hold(address string, sent []byte) {
	conn := a.connect(address)
	if conn == nil {
		return
	}
	_ = conn.(*net.TCPConn).SetReadBuffer(4096)
	if _, err := conn.Write(sent); err == nil {
		<-a.ctx.Done()
	}
}

// calls returns the bytes of an HTTP/2 connection that makes so many gRPC calls. Each claims a message of
// some length and sends what it is given of it, which no gRPC library would do.
func calls(count int, token, method string, claimed int, message []byte) []byte {
	var wire bytes.Buffer
	_, _ = io.WriteString(&wire, http2.ClientPreface)
	framer, headers := http2.NewFramer(&wire, nil), newCallHeaders(token, method)
	_ = framer.WriteSettings()
	body := grpcMessage(claimed, message)
	for i := range count {
		id := uint32(2*i + 1)
		_ = framer.WriteHeaders(headers.frame(id))
		for piece := range slices.Chunk(body, 16<<10) {
			_ = framer.WriteData(id, false, piece)
		}
		if claimed == len(message) {
			_ = framer.WriteData(id, true, nil)
		}
	}
	return wire.Bytes()
}

// openStreams returns the bytes of an HTTP/2 connection that opens so many Exchange streams, each with some further headers.
func openStreams(count uint32, token string, more ...[2]string) []byte {
	wire := bytes.NewBuffer(calls(0, "", "", 0, nil))
	framer, headers := http2.NewFramer(wire, nil), newCallHeaders(token, pb.Homeport_Exchange_FullMethodName)
	headers.more = more
	for i := range count {
		_ = framer.WriteHeaders(headers.frame(2*i + 1))
	}
	return wire.Bytes()
}

func grpcMessage(claimed int, message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(claimed)), message...)
}

// callHeaders encodes the headers of one connection's calls.
type callHeaders struct {
	token, method string
	more          [][2]string
	encoded       bytes.Buffer
	encoder       *hpack.Encoder
}

func newCallHeaders(token, method string) *callHeaders {
	h := &callHeaders{token: token, method: method}
	h.encoder = hpack.NewEncoder(&h.encoded)
	return h
}

func (h *callHeaders) frame(stream uint32) http2.HeadersFrameParam {
	h.encoded.Reset()
	for _, field := range append([][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", h.method}, {":authority", "h"},
		{"content-type", "application/grpc"}, {"authorization", "Bearer " + h.token}}, h.more...) {
		_ = h.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	return http2.HeadersFrameParam{StreamID: stream, BlockFragment: h.encoded.Bytes(), EndHeaders: true}
}

// head returns the start of an HTTP request, without the empty line that would end its headers.
func head(method, path, token string) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\n", method, path, token)
}
