package admission

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// A window of windowTime assumes that a write is slow only because of the writes before it. But it may be slow for other
// reasons, as when a follower is short of processor time. Say each then takes 60 ms, however few there are:
//
//  1. A window of 40 ms of the throughput lets two thirds of that throughput through.
//  2. The next window is two thirds as large, and so on down to leastWindow.
//  3. The node sheds writes that it has the time for, and their retries keep it slow.
//
// So the window of clients' writes also covers twice the time that one takes when it has few before it.
const (
	// A write has few before it if they take no more than one part in lightShare of the window.
	lightShare = 4
	// probeAfter is how long the window may stay fuller than that. It is then left to empty that far, once.
	probeAfter        = 500 * time.Millisecond
	longestWindowTime = 250 * time.Millisecond
)

// roundTime measures how long a write takes, from its admission, when it has few before it.
type roundTime struct {
	mean time.Duration
	// sampledAt is when the latest such write was admitted.
	sampledAt machine.Instant
	// Since the last review.
	samples int
	sum     time.Duration
}

func (r *roundTime) observe(took time.Duration) {
	r.samples++
	r.sum += min(took, longestWindowTime)
}

// review ends a period, and returns the time that the window of clients' writes is to cover.
func (r *roundTime) review() time.Duration {
	if r.samples > 0 {
		r.mean = (r.mean + r.sum/time.Duration(r.samples)) / 2
		r.samples, r.sum = 0, 0
	}
	return min(max(2*r.mean, windowTime), longestWindowTime)
}

func (w *writes) light() bool { return w.flying <= w.window/lightShare }

// hasRoom reports whether the window can take another write.
func (w *writes) hasRoom() bool {
	return w.light() || w.flying < w.window && w.control.m.Now().Sub(w.roundTime.sampledAt) < probeAfter
}
