package replica

import "tidewell.dev/homeport/internal/machine"

// HeardAt returns where another node runs, if it is Up. Its disk is then the latest that is known under its name.
func (h *Host) HeardAt(node string) (machine.Peer, bool) {
	p := h.peers[raftID(node)]
	if p == nil || !p.up() {
		return machine.Peer{}, false
	}
	return p.heardAt, true
}
