package api

import (
	"context"

	"google.golang.org/grpc"
)

// grpcCall is what a connection is charged for one call: from when its headers have been decoded, before gRPC starts
// a goroutine for it, until its handler returns. gRPC ends some calls without a handler, and those are charged until their context ends.
type grpcCall struct {
	from  *grpcConnection
	bytes int
	// claim leaves the end of the call to its handler. It reports false if the call has ended already.
	claim func() bool
}

type callKey struct{}

// beginCall runs in gRPC's reading goroutine, and returns the call's context.
func (c *grpcConnection) beginCall(ctx context.Context, bytes int) context.Context {
	call := &grpcCall{from: c, bytes: bytes}
	c.asked = false
	calls := c.change(0, 0, 1)
	c.raw.hold(bytes)
	call.claim = context.AfterFunc(ctx, func() {
		c.noteRefusal()
		call.end()
	})
	if calls > streamsPerConnection {
		c.raw.pause() // gRPC is about to wait for the handler of a call that was reset, and that may be waiting for this slot.
	}
	return context.WithValue(ctx, callKey{}, call)
}

func callOf(ctx context.Context) *grpcCall { return ctx.Value(callKey{}).(*grpcCall) }

func (call *grpcCall) end() {
	call.from.change(0, 0, -1)
	call.from.raw.hold(-call.bytes)
}

// countStream is the interceptor of every streaming call.
func countStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	call := callOf(stream.Context())
	if !call.claim() {
		return statusOf(errGone)
	}
	defer call.end()
	return handler(service, stream)
}
