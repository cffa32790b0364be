package keyspace

import (
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/release"
)

// Source reads a shard's keys from the store, a snapshot or a batch. It keeps the first error, so
// that a caller can do its work and check once, before anything comes of it.
type Source struct {
	Keys
	From         storage.Reader
	Dictionaries *Dictionaries
	// Level is the feature level whose rules hold for whatever is decided from these reads (shard/apply/level.go).
	Level release.Level
	// Applying is the state, if the reads are a command's (shard/damage_items.go).
	Applying *shardpb.State
	// JudgingListed has a listing's reads go by the notes of items, as a command's do.
	JudgingListed bool
	// MetHidden says that a read has taken an item that has a note for missing.
	MetHidden bool
	// LostDictionaries are those that a command does without (shard/reads/damage.go).
	LostDictionaries []uint64
	// MetLostDictionary says that a document has been read as empty, since its dictionary is one of those, or a re-seed
	// went without it.
	MetLostDictionary bool
	Memo              *Memo // or nil
	Err               error
	Fetched           int // bytes, by get
	// Steps, unless nil, counts the keys that are read. It shows another goroutine that a long read is getting on.
	Steps *atomic.Uint64
}

// Apart returns a source of the same keys whose errors are its own.
func (s *Source) Apart() Source {
	return Source{
		Keys: s.Keys, From: s.From, Dictionaries: s.Dictionaries, Level: s.Level, LostDictionaries: s.LostDictionaries,
		Steps: s.Steps,
	}
}

// Allows reports whether the rules of a feature level hold.
func (s *Source) Allows(feature release.Level) bool { return s.Level >= feature }

// Check keeps an error, if it is the first.
func (s *Source) Check(err error) {
	if s.Err == nil {
		s.Err = err
	}
}

// Get returns a key's value, which must not be changed, or nil.
func (s *Source) Get(key []byte) []byte {
	if s.Hides(key) {
		return nil
	}
	value, err := s.getMemoized(key)
	s.Check(err)
	s.Fetched += len(value)
	if s.Steps != nil {
		s.Steps.Add(1)
	}
	return value
}

// Load decodes a key's value into m, and reports whether there was one.
func (s *Source) Load(key []byte, m interface{ UnmarshalVTUnsafe([]byte) error }) bool {
	value := s.Get(key)
	s.Check(m.UnmarshalVTUnsafe(value))
	return value != nil
}

// Scan visits the keys from start up to end until visit returns false. It must copy what it keeps.
func (s *Source) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if steps, uncounted := s.Steps, visit; steps != nil {
		visit = func(key, value []byte) bool {
			steps.Add(1)
			return uncounted(key, value)
		}
	}
	if s.MayHide() {
		s.scanUnhidden(start, end, visit)
		return
	}
	s.Check(s.From.Scan(start, end, visit))
}
