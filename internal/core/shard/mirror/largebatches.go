package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// A stream's window is no bound on memory, since a batch has at least one entry, and an entry may be several windows long. In a rejoin all of
// a node's shards send theirs at the same moment, and the other region holds each until it has been applied. So large batches
// share one window for the whole node, Config.LargeBatchBytes, and the streams that wait for it take turns. Other batches never wait for it,
// nor do those of the tail, which is in memory anyway.
//
// That is the sender's bound. A node may hear from many senders, and from their tails, so it also has one for what it accepts.

const (
	largeBatchBytes = 4 * fetchBytes
	// stuckAfter is how long a stream's batches count against that bound while none of them is applied.
	stuckAfter = 10 * time.Second
)

// takeRoom counts a fetched batch against that window, if it is large. It counts only for as long as it should
// need, or a peer shard that is stuck would hold up all the others.
func (f *flight) takeRoom(now machine.Instant) {
	if f.size > largeBatchBytes {
		f.takesRoomUntil = now.Add(limits.TimeForSize(f.size))
	}
}

// largeInFlight returns the bytes of the large batches that are sent, and not yet acknowledged.
func (mr *Mirror) largeInFlight() (bytes int) {
	now := mr.m.Now()
	for _, s := range mr.streams {
		for _, f := range s.flights {
			if now < f.takesRoomUntil && s.flowing() {
				bytes += f.size
			}
		}
	}
	return bytes
}

// largeBytes returns the size of the entries that each make a large batch.
func largeBytes(entries [][]byte) (bytes int) {
	for _, entry := range entries {
		bytes += ifLarge(len(entry))
	}
	return bytes
}

// hasTurnFor reports whether the stream may send a batch of so many bytes now. If not, it joins the line.
func (s *stream) hasTurnFor(bytes int) bool {
	mr := s.mirror
	if bytes <= largeBatchBytes || mr.config.LargeBatchBytes == 0 {
		return true
	}
	if s.allotted == 0 {
		s.wanted = bytes
		mr.awaitingLarge = append(mr.awaitingLarge, s)
		mr.grantLarge()
	}
	return s.allotted > 0
}

// grantLarge reserves room for the streams at the head of the line, and has them fetch their batches again.
// There is always room for one, however large.
func (mr *Mirror) grantLarge() {
	if len(mr.awaitingLarge) == 0 {
		return
	}
	taken := mr.largeInFlight()
	for _, s := range mr.streams {
		taken += s.allotted
	}
	for len(mr.awaitingLarge) > 0 {
		s := mr.awaitingLarge[0]
		if s.flowing() && taken > 0 && taken+s.wanted > mr.config.LargeBatchBytes {
			return
		}
		mr.awaitingLarge = slices.Delete(mr.awaitingLarge, 0, 1)
		wanted := s.wanted
		if s.wanted = 0; wanted > 0 && s.flowing() {
			if s.fetch(); s.fetching {
				s.allotted, taken = wanted, taken+wanted
			}
		}
	}
}

// lacksMemoryFor reports whether a batch is large, and the node has two windows that it has accepted and not applied. Its sender
// asks for a gap after askAfter, and sends it again. A shard that is stuck is left out, or it would hold up all the others.
func (mr *Mirror) lacksMemoryFor(bytes int) bool {
	if ifLarge(bytes) == 0 || mr.config.LargeBatchBytes == 0 {
		return false
	}
	waiting := 0
	for _, s := range mr.streams {
		if mr.m.Now().Sub(s.advancedAt) < stuckAfter {
			waiting += s.largeHeld + s.largeProposed
		}
	}
	return waiting >= 2*mr.config.LargeBatchBytes
}

// ifLarge returns the size of a batch that is large, and otherwise zero.
func ifLarge(bytes int) int {
	if bytes <= largeBatchBytes {
		return 0
	}
	return bytes
}
