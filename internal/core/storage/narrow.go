package storage

import "tidewell.dev/homeport/internal/core/storage/engine"

// Narrow readies a snapshot to be kept for minutes, and to be read only within some ranges. It copies the recent
// changes of those keys and lets go of the memtables, which would otherwise outlive their checkpoints. It returns about
// how much memory the copy takes. Nothing may read the snapshot meanwhile.
func (n *Snapshot) Narrow(spans ...engine.Range) (memoryBytes int) {
	wide, space := n.readView, n.readView.space
	narrow := space.store.newMemtable(0)
	var cursors []cursor
	for _, p := range wide.memtables {
		for _, span := range spans {
			cursors = space.appendCursors(cursors, p.memtable, forward, span)
		}
		for _, r := range p.extent.dropped {
			narrow.written.dropped = narrow.written.dropped.with(r.Start, r.End)
		}
	}
	for key := takeNearest(forward, cursors); key != nil; key = takeNearest(forward, cursors) {
		if value, decided := wide.getTaken(key, cursors); decided {
			narrow.set(key, value)
		}
	}
	// The space is only for its lock, so that a long scan never contends with the writer.
	n.readView = readView{space: &Space{}, memtables: []pinned{{narrow, narrow.written}}}
	return narrow.written.size
}

// Bounds is that of the saved keys; see segments.View.Bounds.
func (n *Snapshot) Bounds(within engine.Range, pagesApart, most int) [][]byte {
	return n.saved.Bounds(within, pagesApart, most)
}

// LingeringBytes is how much of the disk only open snapshots still take. It does not block.
func (s *Space) LingeringBytes() int64 { return s.saved.LingeringBytes() }
