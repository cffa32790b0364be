package keyspace

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

func (s *Source) MayHide() bool { return s.JudgingListed || s.Applying.GetItemsSetAside() }

// Hides reports whether a key is that of an item, or of an item's part, which has a note.
func (s *Source) Hides(key []byte) bool {
	mayBe := s.MayHide() && bytes.HasPrefix(key, s.Item(nil)) || s.Applying.GetPartsSetAside() && s.isItemPart(key)
	hidden := mayBe && s.Get(s.NoteOf(key)) != nil
	s.MetHidden = s.MetHidden || hidden
	return hidden
}

// scanUnhidden is scan for a source that may hide some items. One that a re-seed went without has no key to meet, so
// only its note shows that the scan has passed it.
func (s *Source) scanUnhidden(start, end []byte, visit func(key, value []byte) bool) {
	from := storage.Omitting{Reader: s.From, Omits: func(d *engine.Damage) bool { return s.Hides(d.Key) }}
	reached := end
	s.Check(from.Scan(start, end, func(key, value []byte) bool {
		more := s.Hides(key) || visit(key, value)
		if !more {
			reached = bytes.Clone(key)
		}
		return more
	}))
	if bytes.HasPrefix(start, s.Item(nil)) {
		s.ScanNotes(start, reached, func([]byte) bool { s.MetHidden = true; return false })
	}
}

// ScanNotes visits the names of the items that have notes, between two keys of the ledger, until visit returns false.
func (s *Source) ScanNotes(start, end []byte, visit func(name []byte) bool) {
	s.Check(s.From.Scan(s.NoteOf(start), s.NoteOf(end), func(key, _ []byte) bool { return visit(s.Rest(key)[1:]) }))
}

// NoteOf is lackingKey for a key of this bank.
func (k Keys) NoteOf(key []byte) []byte { return k.Local(LackingKey(k.Portable(key))) }
