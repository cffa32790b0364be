package process

import (
	"context"
	"errors"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// After the handshake a connection carries one gRPC stream, of which the dialler is the client.
// Windows are fixed, which turns off gRPC's pings.
const (
	windowBytes = 16 << 20
	bufferBytes = 64 << 10
)

var lane = grpc.StreamDesc{StreamName: "Lane", ClientStreams: true, ServerStreams: true}

type messages interface {
	SendMsg(any) error
	RecvMsg(any) error
}

// frames is a gRPC codec: a byte of topic, and the body.
type frames struct{}

func (frames) Name() string { return "frames" }

func (frames) Marshal(v any) (mem.BufferSlice, error) {
	f := v.(frame)
	return mem.BufferSlice{mem.SliceBuffer{byte(f.topic)}, mem.SliceBuffer(f.body)}, nil
}

func (frames) Unmarshal(data mem.BufferSlice, v any) error {
	whole := data.Materialize()
	if len(whole) == 0 {
		return errors.New("a message has no topic")
	}
	*v.(*frame) = frame{machine.Topic(whole[0]), whole[1:]}
	return nil
}

func (c *connection) call() error {
	client, err := grpc.NewClient("passthrough:///peer",
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return c.stream, nil }),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithReadBufferSize(bufferBytes), grpc.WithWriteBufferSize(bufferBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(frames{}), grpc.MaxCallRecvMsgSize(limits.MessageBytes+1)))
	if err != nil {
		return err
	}
	context.AfterFunc(c.ctx, func() { _ = client.Close() })
	c.messages, err = client.NewStream(c.ctx, &lane, "/Peer/Lane")
	return err
}

func (c *connection) answer() error {
	opened := make(chan grpc.ServerStream, 1)
	server := grpc.NewServer(grpc.ForceServerCodecV2(frames{}), grpc.MaxRecvMsgSize(limits.MessageBytes+1),
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes),
		grpc.ReadBufferSize(bufferBytes), grpc.WriteBufferSize(bufferBytes),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			opened <- stream
			<-stream.Context().Done()
			return nil
		}))
	context.AfterFunc(c.ctx, server.Stop)
	go func() { _ = server.Serve(&only{connection: c}) }()
	ctx, cancel := context.WithTimeout(c.ctx, handshakeWait)
	defer cancel()
	select {
	case c.messages = <-opened:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// only is a listener with one connection.
type only struct {
	connection *connection
	taken      bool
}

func (l *only) Accept() (net.Conn, error) {
	if !l.taken {
		l.taken = true
		return l.connection.stream, nil
	}
	<-l.connection.ctx.Done()
	return nil, net.ErrClosed
}

func (l *only) Close() error   { return nil }
func (l *only) Addr() net.Addr { return l.connection.socket.LocalAddr() }
