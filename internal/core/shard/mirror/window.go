package mirror

import (
	"math"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

const (
	// windowTime is a few round trips. By Little's law it is also how long a window makes others wait on a link that it fills.
	windowTime = 250 * time.Millisecond
	// leastWindowBytes of entries may be in flight for any stream. Beyond that, a node's streams share Config.WindowBytes.
	leastWindowBytes = 2 << 20
	// mostWindowBytes is less than a connection queues before it drops messages.
	mostWindowBytes = 16 << 20
)

// WindowBytesFor returns Config.WindowBytes for a node whose replicas have so much memory.
func WindowBytesFor(memoryBytes int64) int { return int(min(memoryBytes/16, mostWindowBytes)) }

// linkWindow is what a path has lately delivered in windowTime, whether the link limits that or the receiver does.
// While only the window limits it, the window grows with each round trip.
type linkWindow struct {
	delivered float64
	at        machine.Instant
}

func (w *linkWindow) deliver(bytes int, now machine.Instant) {
	*w = linkWindow{float64(w.bytes(now) + bytes), now}
}

func (w *linkWindow) bytes(now machine.Instant) int {
	return int(w.delivered * math.Exp(-float64(now.Sub(w.at))/float64(windowTime)))
}

// window returns how many bytes the stream may have in flight.
func (s *stream) window() int {
	wanted := s.link.bytes(s.m.Now())
	if wanted <= leastWindowBytes {
		return leastWindowBytes
	}
	spare := s.mirror.config.WindowBytes
	for _, other := range s.mirror.streams {
		if other != s && other.flowing() {
			spare -= other.flying
		}
	}
	return max(leastWindowBytes, min(wanted, spare))
}

// holdsTooMuch reports whether more batches wait here than a sender that keeps to its windows could have sent.
func (s *stream) holdsTooMuch() bool {
	return s.heldSize > 2*leastWindowBytes && s.mirror.heldBytes > s.mirror.config.WindowBytes+2*leastWindowBytes*len(s.mirror.streams)
}
