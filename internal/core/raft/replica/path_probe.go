package replica

import (
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// A node with a wrong MTU loses its clients' large requests before it knows of them, so its work shows no fault.
// Each node therefore exchanges a full packet with each peer once a second, and package health compares the paths.
// Probes have a connection of their own, since one carries nothing behind a lost packet.

const (
	// probeBytes fills a jumbo frame.
	probeBytes = 9000
	probeWait  = time.Second
	// heardDuringProbe is how lately a peer must have been heard, for its silence to be the fault of the probe's size.
	heardDuringProbe = probeWait / 3
)

var probe = &replicapb.Probe{Padding: make([]byte, probeBytes)}

// probeResult is what became of a peer's last probe. Both are false if nothing can be told from it.
type probeResult struct{ passed, lost bool }

// probePaths runs once a second.
func (h *Host) probePaths() {
	if h.Level() < release.PathProbes {
		return
	}
	for _, p := range h.peerList {
		if !p.InTouch() {
			p.probed = probeResult{}
			continue
		}
		h.probes.Ask(p.Address(), probe, h.m.Now().Add(probeWait), func(answer *replicapb.Probe) {
			smallPass := p.path.Prompt() && h.m.Now().Sub(p.HeartbeatAt()) < heardDuringProbe
			p.probed = probeResult{passed: answer != nil, lost: answer == nil && smallPass}
		})
	}
}

func answerProbe(_ machine.Sender, _ *replicapb.Probe, answer func(*replicapb.Probe)) { answer(probe) }
