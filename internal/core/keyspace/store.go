package keyspace

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Store is the database that a node's spaces share. Its methods are safe from any goroutine.
type Store struct {
	db      *pebble.DB
	options *pebble.Options
	folder  string
	seed    uint64
	cache   *cache

	realms  atomic.Uint64
	tables  atomic.Uint64
	unsaved atomic.Int64
}

// NewStore takes an open database that nothing else writes, and an empty folder beside it for tables
// on their way in. The seed is random, so that nobody can choose keys whose hashes collide.
func NewStore(db *pebble.DB, options *pebble.Options, folder string, cacheBytes int64, seed uint64) *Store {
	return &Store{db: db, options: options, folder: folder, seed: seed, cache: newCache(cacheBytes)}
}

// Space returns the space of a span, which no other that is in use may overlap.
func (s *Store) Space(span pebble.KeyRange) *Space {
	return &Space{store: s, span: span, layers: []*layer{s.newLayer(s.newRealm(), 0)}}
}

func (s *Store) newRealm() realm { return realm(s.realms.Add(1)) }

func (s *Store) newLayer(in realm, keys int) *layer {
	return &layer{index: newIndex(keys), seed: s.seed, realm: in}
}

// Metrics are Pebble's.
func (s *Store) Metrics() *pebble.Metrics { return s.db.Metrics() }

// Unsaved returns about how many bytes of memory all the spaces' layers take.
func (s *Store) Unsaved() int { return int(s.unsaved.Load()) }
