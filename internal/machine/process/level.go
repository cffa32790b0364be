package process

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// RequireLevel has the process refuse nodes whose binaries do not know a feature level. One that is already connected
// is dropped at its next message. Safe from any goroutine.
func (t *transport) RequireLevel(level release.Level) { t.level.Store(uint32(level)) }

// neededFormat returns the lowest wire format that a process at a site must read. The witness applies no log, so it may
// be upgraded before or after the level rises.
func (t *transport) neededFormat(of machine.Site) int {
	if of == machine.Witness {
		return release.OldestPeer.WireFormat()
	}
	return max(release.OldestPeer, release.Level(t.level.Load())).WireFormat()
}

// Mismatches describes the peers that were lately refused, or that refused this process, for their release. Safe from any goroutine.
func (t *transport) Mismatches() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.forgetMismatches()
	return slices.Sorted(maps.Keys(t.mismatches))
}

func (t *transport) noteMismatch(reason string) {
	if !strings.HasPrefix(reason, release.MismatchAlarm) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.forgetMismatches()
	if _, known := t.mismatches[reason]; known || len(t.mismatches) < mostComplaints {
		t.mismatches[reason] = time.Now()
	}
}

func (t *transport) forgetMismatches() {
	maps.DeleteFunc(t.mismatches, func(_ string, met time.Time) bool { return time.Since(met) > complaintGap })
}
