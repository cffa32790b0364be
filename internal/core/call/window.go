package call

import (
	"time"

	"github.com/gammazero/deque"

	"tidewell.dev/homeport/internal/machine"
)

const (
	// targetDelay is how long a packet should wait behind earlier ones, in the network and for its receiver's loop together.
	targetDelay = 50 * time.Millisecond
	// The least window is 50 ms of a link of 20 Mbit/s, and the most is 70 ms of one of 1 Gbit/s.
	leastWindowBytes = 128 << 10
	mostWindowBytes  = 8 << 20
	// partBytes is added for each question and answer, since it takes the receiver's time however small it is.
	partBytes = 256
)

// window bounds the bytes that have been sent to a peer and that its loop has not yet taken. Those are first come, first
// served, and nothing can overtake them. So the window is what the path delivers in a round trip and targetDelay, whether the
// link's bandwidth limits that, or other nodes that share the link, or the peer's processors.
type window struct {
	bytes, flying int
	flights       deque.Deque[flight]
	// number is that of the latest packet.
	number uint64
	// roundTrip is an estimate of one with nothing queued.
	roundTrip time.Duration
}

// flight is a packet that has not been acknowledged.
type flight struct {
	sent machine.Instant
	// flying is what was under way once it had been sent.
	bytes, flying int
	// urgent says that its receiver acknowledges it at once, and does not wait until it has something to send.
	urgent bool
}

// launch counts a packet as sent. Unless an acknowledgement is wanted, a line that is far from filling its window asks for
// no packet that it would not get anyway.
func (w *window) launch(bytes int, wanted bool, now machine.Instant) (number uint64, urgent bool) {
	w.number, w.flying = w.number+1, w.flying+bytes
	urgent = wanted || w.flying >= w.bytes/2
	w.flights.PushBack(flight{sent: now, bytes: bytes, flying: w.flying, urgent: urgent})
	return w.number, urgent
}

// settled reports whether a packet has been sent, and has arrived or is lost.
func (w *window) settled(number uint64) bool {
	later := int64(w.number - number)
	return later >= int64(w.flights.Len())
}

// acknowledge notes that a packet has arrived. Those before it have too, or are lost.
func (w *window) acknowledge(number uint64, now machine.Instant) {
	later := w.number - number
	if later >= uint64(w.flights.Len()) {
		return // a repeat, or meant for an earlier run of this process
	}
	var f flight
	for uint64(w.flights.Len()) > later {
		f = w.flights.PopFront()
		w.flying -= f.bytes
	}
	took := max(now.Sub(f.sent), time.Microsecond)
	if w.roundTrip == 0 || took < w.roundTrip {
		w.roundTrip = took
	}
	if !f.urgent {
		return
	}
	delivers := int(float64(f.flying) * min(2, float64(w.roundTrip+targetDelay)/float64(took)))
	if delivers < leastWindowBytes {
		// The delay is not of this line's making, or the path has become longer. Either way, to send less would not cure it.
		w.roundTrip += (took - w.roundTrip) / 8
	}
	w.bytes = max(leastWindowBytes, min(delivers, 2*w.bytes, mostWindowBytes))
}
