package client

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// A batch takes no further request once it has either.
	batchBytes    = 1 << 20
	batchRequests = 1024

	// A fixed window also turns off gRPC's pings for measuring the link, which are packets too.
	windowBytes = 16 << 20
	bufferBytes = 128 << 10

	helloTimeout   = 5 * time.Second
	shortestRedial = 50 * time.Millisecond
	longestRedial  = time.Second
)

// start keeps a connection to the node until the returned function is called.
func (n *node) start() (stop func()) {
	ctx, cancel := context.WithCancel(n.region.cluster.ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for pause := shortestRedial; ; pause = min(2*pause, longestRedial) {
			err := n.connect(ctx)
			if n.broke.Load() == nil {
				pause = shortestRedial
				n.region.doubtRoutes()
			}
			// Set before the calls are taken back, so that none can join them unseen.
			refusal := n.refusalOf(err)
			n.broke.Store(refusal)
			n.takeBack(func(*call, bool) bool { return true }, func() *pb.Error { return refusal })
			if !sleep(ctx, jitter(pause)) {
				return
			}
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

// refusalOf says why a connection ended. It is never the outcome of a call, which only the call knows.
func (n *node) refusalOf(err error) *pb.Error {
	ended := status.Convert(err)
	for _, detail := range ended.Details() {
		if refusal, ok := detail.(*pb.Error); ok {
			return pb.Errorf(refusal.Code, "%s", refusal.Detail)
		}
	}
	why := ended.Message()
	if _, cause, dialling := strings.Cut(why, "Error while dialing: "); dialling {
		why = strings.TrimSuffix(strings.TrimPrefix(cause, "dial tcp "+n.address+": "), `"`)
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s cannot be reached: %s", n.address, why)
}

// connect serves calls over one connection until it fails.
func (n *node) connect(ctx context.Context) error {
	config := n.region.cluster.config
	security := insecure.NewCredentials()
	if config.TLS != nil {
		security = credentials.NewTLS(config.TLS)
	}
	conn, err := grpc.NewClient("passthrough:///"+n.address,
		grpc.WithTransportCredentials(security), grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithReadBufferSize(bufferBytes), grpc.WithWriteBufferSize(bufferBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Proto{}), grpc.MaxCallRecvMsgSize(2*limits.MessageBytes)))
	if err != nil {
		return err
	}
	defer conn.Close()

	ctx, hangUp := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+config.Token))
	defer hangUp()
	n.mu.Lock()
	n.hangUp = hangUp
	n.mu.Unlock()
	group, ctx := errgroup.WithContext(ctx)

	impatience := time.AfterFunc(helloTimeout, hangUp)
	stream, err := hello(ctx, conn)
	impatience.Stop()
	if err != nil {
		return err
	}
	n.quiet.Store(0)
	n.broke.Store(nil)
	group.Go(func() error { return n.receive(stream) })
	n.send(ctx, stream)
	return group.Wait()
}

// hello opens a stream and pings. Calls wait for the answer, so that those refused by a frozen node
// or for a bad token are known not to have been applied.
func hello(ctx context.Context, conn *grpc.ClientConn) (pb.Homeport_ExchangeClient, error) {
	stream, err := pb.NewHomeportClient(conn).Exchange(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.SendMsg(codec.Frame{}) // Recv tells why a stream failed.
	_, err = stream.Recv()
	return stream, err
}

func (n *node) receive(stream pb.Homeport_ExchangeClient) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		n.heard(batch.Responses)
	}
}

// send writes each batch when it is due, until the stream fails.
func (n *node) send(ctx context.Context, stream pb.Homeport_ExchangeClient) {
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.wake:
		case <-timer.C:
		}
		frame, wait := n.nextBatch()
		for ; frame != nil; frame, wait = n.nextBatch() {
			if stream.SendMsg(frame) != nil {
				return
			}
		}
		if wait > 0 {
			timer.Reset(wait)
		}
	}
}

// nextBatch moves calls from the queue to the sent and encodes them as a RequestBatch. The frame is
// empty for a ping, and nil if there is nothing to send, or nothing until after the wait.
func (n *node) nextBatch() (frame codec.Frame, wait time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ping {
		n.ping = false
		return codec.Frame{}, 0
	}
	if len(n.queue) == 0 {
		return nil, 0
	}
	now := clock()
	wait = n.due - now
	if wait > 0 && len(n.queue) < batchRequests {
		return nil, wait
	}
	count, size := 0, 0
	for count < min(len(n.queue), batchRequests) && size < batchBytes {
		size += len(n.queue[count].encoded) + requestOverhead
		count++
	}
	frame, wall := make(codec.Frame, 0, size), time.Now()
	for _, k := range n.queue[:count] {
		n.lastID++
		n.sent[n.lastID] = k
		k.attempts++
		k.left = now
		frame = appendRequest(frame, k.encoded, n.lastID, k.deadline.Sub(wall))
	}
	n.queue = slices.Delete(n.queue, 0, count)
	n.boarding.Store(len(n.queue) > 0)
	return frame, 0
}

const (
	requestsField   = 1 // of a RequestBatch
	idField         = 1 // of a Request
	timeoutField    = 13
	requestOverhead = 24
)

// appendRequest adds a request to a batch. Of a field that occurs twice the last counts, so a
// request is encoded once and each attempt appends its own id, and the time that it has left.
func appendRequest(frame, encoded []byte, id uint64, left time.Duration) []byte {
	extra := make([]byte, 0, requestOverhead)
	extra = protowire.AppendVarint(protowire.AppendTag(extra, idField, protowire.VarintType), id)
	extra = protowire.AppendVarint(protowire.AppendTag(extra, timeoutField, protowire.VarintType), uint64(pb.TimeoutMs(left)))
	frame = protowire.AppendTag(frame, requestsField, protowire.BytesType)
	frame = protowire.AppendVarint(frame, uint64(len(encoded)+len(extra)))
	return append(append(frame, encoded...), extra...)
}

// sleep reports whether the time passed before the context ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
