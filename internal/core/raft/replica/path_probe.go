package replica

import (
	"bytes"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// A node with a wrong MTU loses its clients' large requests before it knows of them, so its work shows no fault.
// Each node therefore exchanges a full packet with each peer once a second, and package health compares the paths.
// Probes have a connection of their own, since one carries nothing behind a lost packet.

const (
	// probeBytes fills a jumbo frame.
	probeBytes = 9000
	// heardDuringProbe is how lately a peer must have been heard, for its silence to be the fault of the probe's size.
	heardDuringProbe = time.Second / 3
)

var (
	probeQuestion = bytes.Repeat([]byte("?"), probeBytes)
	probeAnswer   = bytes.Repeat([]byte("!"), probeBytes)
)

// pathProbe is the probes of one peer.
type pathProbe struct {
	// asked and answered are of the one that is under way.
	asked, answered bool
	// passed and lost are of the one before. Both are false if nothing can be told from it.
	passed, lost bool
}

// probePaths runs once a second.
func (h *Host) probePaths() {
	if h.Level() < release.PathProbes {
		return
	}
	for _, p := range h.peerList {
		smallPass := p.path.Prompt() && h.m.Now().Sub(p.HeartbeatAt()) < heardDuringProbe
		last := p.probe
		p.probe = pathProbe{asked: p.InTouch(), passed: last.answered, lost: last.asked && !last.answered && smallPass}
		if p.probe.asked {
			h.m.Send(p.Address(), machine.TopicProbe, probeQuestion)
		}
	}
}

func (h *Host) receiveProbe(from machine.Sender, body []byte) {
	if bytes.Equal(body, probeQuestion) {
		h.m.Send(from.Peer, machine.TopicProbe, probeAnswer)
	} else if p := h.peers[raftID(from.Name)]; p != nil {
		p.probe.answered = true
		p.probe.lost = false
	}
}
