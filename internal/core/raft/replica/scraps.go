package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// combineScraps tries to make the entry before a fragment from this log's scraps and those that other replicas have
// sent.
func (lm *logMender) combineScraps(from string, f *wal.Fragment) {
	s := &lm.gapSearch
	own := lm.log.scraps
	want := position{f.TermBefore, f.First - 1}
	var found *wal.Fragment
	others := s.scraps
	s.busy = true
	lm.host.offLoop(func() error { found = entryAmong(own, others, lm.id, want); return nil }, func(error) {
		s.busy = false
		if found != nil && !lm.eraser.erasing && slices.Contains(lm.log.fragments, f) {
			lm.logger().Info("put a damaged entry together from its copies", "index", want.index)
			lm.extendFragment(from, f, found)
		}
	})
}

// entryAmong returns a fragment of the one entry, or nil.
func entryAmong(own []wal.Scrap, others [][]byte, id GroupID, want position) *wal.Fragment {
	for _, s := range own {
		body := s.Body()
		replicas := slices.DeleteFunc(append([][]byte{body}, others...), func(b []byte) bool { return len(b) != len(body) })
		f := wal.EntryIn(repair.Combine(replicas, s.Matches), id.inLog())
		if f != nil && endOf(f) == want {
			return f
		}
	}
	return nil
}
