package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/system/cpucache"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// A batch takes no further request once it has either.
	batchBytes    = 1 << 20
	batchRequests = 1024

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
			err := n.stayConnected(ctx)
			if n.broke.Load() == nil {
				pause = shortestRedial
				n.region.invalidateRoutes()
			}
			// Set before the calls are taken back, so that none can join them unseen.
			refusal := n.refusalOf(err)
			n.broke.Store(refusal)
			n.takeBack(func(*call, bool) bool { return true }, func(*call) *pb.Error { return refusal })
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

// stayConnected is connect, but a gateway dials again at once if the node has ended a stream that lasted. A node does that to
// every gateway that has had no caller yet, and the gateway must not look unready meanwhile.
func (n *node) stayConnected(ctx context.Context) error {
	for {
		began := clock()
		err := n.connect(ctx)
		if _, told := errors.AsType[*pb.Error](err); !told || !n.region.cluster.config.Gateway || clock()-began < limits.HeaderTime {
			return err
		}
		n.takeBack(func(_ *call, sent bool) bool { return sent }, func(*call) *pb.Error { return n.refusalOf(err) })
	}
}

// refusalOf says why a connection ended. It is never the outcome of a call, which only the call knows.
func (n *node) refusalOf(err error) *pb.Error {
	if refusal, told := errors.AsType[*pb.Error](err); told {
		return pb.Errorf(refusal.Code, "%s", refusal.Detail)
	}
	if failed, ok := errors.AsType[*net.OpError](err); ok {
		err = failed.Err // without the addresses
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s cannot be reached: %v", n.address, err)
}

// connect serves calls over one connection until it fails.
func (n *node) connect(ctx context.Context) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	group, ctx := errgroup.WithContext(ctx)
	c, answer, err := n.region.dial(ctx, n.address)
	if err != nil {
		return err
	}
	n.mu.Lock()
	n.hangUp, n.clock = hangUp, nodeClock{} // Another process may have answered.
	n.mu.Unlock()
	c.socket.onRead = func() { n.quiet.Store(0) }
	n.heard(answer)
	n.noteHello(answer)
	n.broke.Store(nil)
	n.greeted.Store(true)
	group.Go(func() error { return n.receive(c) })
	n.send(ctx, c) // If it fails, receive does too, and may hear why.
	err = group.Wait()
	if farewell, told := errors.AsType[*pb.Error](err); told && farewell.Detail == frames.AllAnswered {
		_, untaken := n.withdraw(func(_ *call, sent bool) bool { return sent })
		for _, k := range untaken {
			k.refused(n.refusalOf(err))
		}
	}
	return err
}

func (n *node) receive(c *connection) error {
	for {
		batch, err := c.receive()
		if !errors.Is(err, net.ErrClosed) {
			n.region.heard.Store(int64(clock()))
		}
		if err != nil {
			return err
		}
		n.heard(batch, c.responses...)
	}
}

// send writes each batch when it is due, until the stream fails.
func (n *node) send(ctx context.Context, c *connection) {
	n.signal()
	var spare []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.wake:
		case <-n.alarm.C:
		}
		for frame := n.nextBatch(spare); frame != nil; frame = n.nextBatch(spare) {
			if c.send(frame) != nil {
				return
			}
			if cap(frame) <= bufferBytes {
				spare = frame
			}
		}
	}
}

// nextBatch moves calls from the queue to the sent and encodes them as a RequestBatch, behind room for a header.
// The batch is empty for a ping. The frame is nil if there is nothing to send, or nothing until the alarm rings.
func (n *node) nextBatch(spare []byte) []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ping {
		n.ping = false
		return make([]byte, frames.HeaderBytes)
	}
	if len(n.queue) == 0 {
		return nil
	}
	wall := time.Now()
	now := wall.Sub(programStart)
	if wait := n.wait(now); wait > 0 {
		n.alarm.Reset(wait)
		return nil
	}
	for _, k := range n.queue[:min(len(n.queue), ampleRequests)] { // Other goroutines have written them.
		cpucache.Want(k, int(unsafe.Offsetof(k.small))+cpucache.LineBytes)
	}
	count, size := 0, 0
	for count < min(len(n.queue), batchRequests) && size < batchBytes {
		size += len(n.queue[count].encoded) + requestOverhead
		count++
	}
	if n.clock.asked {
		return nil
	}
	if n.clock.asked = n.clock.staleFor(n.queue[:count], now, wall); n.clock.asked {
		return make([]byte, frames.HeaderBytes)
	}
	if n.heralded = size > frames.SmallBytes && n.queue[0].token != "" && !n.heralded; n.heralded {
		return herald(n.queue[0].token)
	}
	// Otherwise reads would wait for the lock while this batch is encoded, and so begin the next at this node again.
	n.boarding.Store(false)
	frame := slices.Grow(spare[:0], frames.HeaderBytes+size)[:frames.HeaderBytes]
	for _, k := range n.queue[:count] {
		k.attempts++
		k.left, k.heldTicks = now, 0
		var expiry int64
		if k.traits.writes {
			allowed := k.attemptTime(wall)
			if k.hasLapsed() { // while it was queued. It leaves expired, and the node refuses it.
				allowed = min(allowed, 0)
			}
			k.attemptExpiry, expiry = wall.Add(allowed), n.clock.at(now+allowed)
		}
		var onlyIn pb.Region
		if n.hello.Load().GetGateway() {
			onlyIn = k.onlyIn
		}
		frame = appendRequest(frame, k.encodedFor(n.hello.Load()), n.sent.add(k), k.deadline.Sub(wall), expiry, onlyIn)
	}
	n.noteDeparture(now)
	n.region.crowd.depart(n.queue[:count]...)
	n.queue = slices.Delete(n.queue, 0, count)
	n.boarding.Store(len(n.queue) > 0)
	return frame
}

const (
	requestsField   = 1 // of a RequestBatch
	idField         = 1 // of a Request, and of a Response
	timeoutField    = 13
	expiryField     = 11
	onlyInField     = 10
	requestOverhead = 35
)

// appendRequest adds a request to a batch. Of a field that occurs twice the last counts, so a
// request is encoded once and each attempt appends its own id, the time that it has left, and its expiry.
func appendRequest(frame, encoded []byte, id uint64, left time.Duration, expiry int64, onlyIn pb.Region) []byte {
	extra := make([]byte, 0, requestOverhead)
	extra = protowire.AppendVarint(protowire.AppendTag(extra, idField, protowire.VarintType), id)
	extra = protowire.AppendVarint(protowire.AppendTag(extra, timeoutField, protowire.VarintType), uint64(pb.TimeoutMs(left)))
	extra = protowire.AppendFixed64(protowire.AppendTag(extra, expiryField, protowire.Fixed64Type), uint64(expiry))
	if onlyIn != 0 {
		extra = protowire.AppendVarint(protowire.AppendTag(extra, onlyInField, protowire.VarintType), uint64(onlyIn))
	}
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
