package compression

import (
	"tidewell.dev/homeport/internal/core/storage/cpucache"
)

// ScoutSteps is how many steps Library.Scout has.
const ScoutSteps = 4

// Scout takes a step toward what decompressing with a dictionary will read (package cpucache).
func (l *Library) Scout(id ID, step int, lines *cpucache.Lines) {
	set := l.setOf(Name{ID: id})
	if step == 0 {
		cpucache.WantAll(lines, set)
		return
	}
	for i := range set {
		if set[i].id.Load() == uint64(id) {
			set[i].entry.Load().scout(step, lines)
		}
	}
}

func (e *entry) scout(step int, lines *cpucache.Lines) {
	switch {
	case e == nil:
	case step == 1:
		cpucache.Want(lines, e)
	case e.dictionary.table == nil:
	case step == 2:
		cpucache.WantText(lines, e.name.Tenant)
		cpucache.Want(lines, e.dictionary.table)
	default:
		e.dictionary.table.Scout(lines)
	}
}
