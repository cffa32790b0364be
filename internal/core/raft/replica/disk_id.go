package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/storage/durable"
)

// Package peers says why a disk has an ID. This file stores the records of those, and gives this node's disk a new one.

// loadDisks finds no records in a file that cannot be read.
func (h *Host) loadDisks() {
	file, err := durable.ReadFile(h.config.FS, h.folder.Path(folder.DiskNameFile))
	if err != nil {
		file = nil
	}
	h.peerSet.LoadDisks(file)
}

func (h *Host) writeDisks(file []byte) error {
	return durable.WriteFile(h.config.FS, h.folder.Path(folder.DiskNameFile), file)
}

func (h *Host) saveDisks(file []byte, done func(error)) {
	h.offLoop(func() error { return h.writeDisks(file) }, done)
}

// DiskGeneration is that of the latest disk of a node that this one has heard of. It is higher for a later disk, unless
// the calendars went back and nobody remembered the earlier one.
func (h *Host) DiskGeneration(node string) uint64 { return h.peerSet.Disk(node).Generation }

func (h *Host) renameDisk() {
	h.watermark.disarm()
	h.watermark.name = h.peerSet.RenameDisk()
}

// tendDiskID runs once a tick.
func (h *Host) tendDiskID() {
	defer h.peerSet.SaveDisks()
	busy := func(g *Group) bool { return g.eraser.occupied() }
	if !h.peerSet.Outdated() || slices.ContainsFunc(h.sorted, busy) {
		return
	}
	h.m.Log().Warn("this node has run on another disk since it last ran on this one; comparing logs as on an old disk")
	h.renameDisk()
	for _, g := range h.sorted {
		g.snapshotter.abortIncoming()
		running := g.verifier.compared || g.verifier.renamed
		g.verifier.suspect()
		g.verifier.intact, g.verifier.renamed = false, running
		g.log.noteForgotten()
		g.publish()
	}
	h.mutedUntil = h.syncer.request()
	h.turnSoon()
}
