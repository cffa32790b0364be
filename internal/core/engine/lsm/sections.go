package lsm

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"tidewell.dev/homeport/internal/core/engine"
)

// A section is the keys that start with the same few bytes. A large layer is saved as a table for
// each, with its range deletions in tables of their own. Pebble puts an ingested table as deep as it
// overlaps nothing, so what is added to the end of a log goes to the last level at once, and is never
// compacted.
const (
	sectionBytes    = 4
	largeLayerBytes = 1 << 20
)

// spanPolicy has compactions end their tables with a section too. One that reached across a log
// would keep the log's next table from the last level.
func spanPolicy(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	end = make([]byte, sectionBytes)
	copy(end, first)
	binary.BigEndian.PutUint32(end, binary.BigEndian.Uint32(end)+1)
	return pebble.SpanPolicy{}, end, nil
}

// sectioner ends tables where sections and range deletions end.
type sectioner struct {
	*tables
	cuts     bool
	section  []byte
	dropping []byte // the end of the range deletion that the table began with
}

func (w *sectioner) deleteRange(r engine.Range) {
	w.cut()
	w.dropping = r.End
	if table := w.table(); table != nil {
		w.err = table.DeleteRange(r.Start, r.End)
	}
}

// put writes a key's value, or its deletion.
func (w *sectioner) put(key, value []byte) {
	section := key[:min(len(key), sectionBytes)]
	inRange := bytes.Compare(key, w.dropping) < 0
	if !inRange && (w.dropping != nil || !bytes.Equal(section, w.section)) {
		w.cut()
		w.section, w.dropping = section, nil
	}
	if value != nil {
		w.Set(key, value)
	} else if !inRange && w.table() != nil {
		w.err = w.table().Delete(key)
	}
}

func (w *sectioner) cut() {
	if w.cuts {
		w.endTable()
	}
}
