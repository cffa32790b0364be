package wal

import "tidewell.dev/homeport/internal/core/raft/replica/replicapb"

// Disk format 16 has restart IDs of 32 bits, in fields of their own. They are moved as they are read, and keep their
// values. So nothing on a disk is rewritten, and a crash cannot leave it half done.
//
// A Restart in a log of that format has a nonce of 64 bits, but its ID stays the low half (Restart.restartID).
// Otherwise a replica that applies it after the upgrade would be a rival of one that had applied it before.

// WidenApplied moves the lineage of a state that has just been read.
func WidenApplied(a *replicapb.Applied) {
	if len(a.GetNarrowLineage()) > 0 {
		a.Lineage, a.NarrowLineage = widened(a.NarrowLineage), nil
	}
}

// WidenHead does the same for a head.
func WidenHead(h *replicapb.Head) {
	WidenApplied(h.State)
	if h.NarrowRestartId != 0 {
		h.RestartId, h.NarrowRestartId = uint64(h.NarrowRestartId), 0
	}
	for _, k := range h.Kept {
		if len(k.NarrowLineage) > 0 {
			k.Lineage, k.NarrowLineage = widened(k.NarrowLineage), nil
		}
	}
}

func widened(narrow []uint32) (lineage []uint64) {
	for _, restartID := range narrow {
		lineage = append(lineage, uint64(restartID))
	}
	return lineage
}
