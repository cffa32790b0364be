package health

import (
	"time"

	"tidewell.dev/homeport/internal/limits"
)

// A node is Hung if one sync or one job hangs, or if several syncs in a row are slow; and for a while after. That
// needs no comparison, since waiting for one would stop the node's shards for seconds.
const (
	// HungAfter is how long a sync or a job may take.
	HungAfter  = 500 * time.Millisecond
	slowSync   = 100 * time.Millisecond
	slowInARow = 4
	hangLasts  = 3 * time.Second
)

type hang struct {
	slowSyncs int           // in a row
	left      time.Duration // for which the node counts as Hung
}

func (h *hang) begin() { h.left = hangLasts }

func (h *hang) synced(took time.Duration) {
	if took < slowSync {
		h.slowSyncs = 0
		return
	}
	h.slowSyncs++
	if h.slowSyncs >= slowInARow {
		h.begin()
	}
}

func (h *hang) tick(s Sample) {
	h.left = max(h.left-limits.RaftTick, 0)
	if max(s.Syncing, s.Working) > HungAfter {
		h.begin()
	}
}
