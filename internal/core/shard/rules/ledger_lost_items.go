package rules

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// hiddenEpoch returns the highest epoch among a tenant's items that have notes. Their names have it.
func (s *Source) hiddenEpoch(tenant string) (epoch uint64) {
	if s.MayHide() {
		start, end := s.OfTenant(schema.Ledger, tenant)
		s.ScanNotes(start, end, func(name []byte) bool {
			epoch = ledger.EpochOf(name)
			return true
		})
	}
	return epoch
}

// LacksCreation reports whether one of a tenant's items that have notes may be a creation, which has no seq.
func (s *Source) LacksCreation(tenant string) (lacks bool) {
	start, end := s.OfTenant(schema.Ledger, tenant)
	s.ScanNotes(start, end, func(name []byte) bool {
		lacks = bytes.HasPrefix(name, ledger.Prefix(tenant, ledger.EpochOf(name), 0))
		return !lacks
	})
	return lacks
}

// SurelySame reports whether two items of one key stand for one write, whatever the items that have notes may say.
func (s *Source) SurelySame(a, b *shardpb.Item) bool {
	metBefore := s.MetHidden
	s.MetHidden = false
	same := !s.Different(a, b) && (!s.MetHidden || bytes.Equal(ledger.NameOf(a), ledger.NameOf(b)))
	s.MetHidden = s.MetHidden || metBefore
	return same
}

// LacksItems reports whether a re-seed has gone without some item of a tenant, or of any tenant for "".
func (s *Source) LacksItems(tenant string) bool { return s.HasNotes(s.LedgerOf(tenant)) }

// HasNotes reports whether any key of a range has a note.
func (s *Source) HasNotes(start, end []byte) (has bool) {
	s.ScanNotes(start, end, func([]byte) bool {
		has = true
		return false
	})
	return has
}
