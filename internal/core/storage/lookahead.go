package storage

import (
	"slices"

	"tidewell.dev/homeport/internal/core/storage/segments"
	"tidewell.dev/homeport/internal/system/cpucache"
)

// Lookahead asks the processor for what the writer's next gets and sets will need. A lookup is a chain of misses of the
// processor's cache, each of which names the next. So it takes all its keys one link further at each step, and their
// misses overlap. It changes nothing, and no answer depends on it. The zero value is ready.
type Lookahead struct {
	space     *Space
	keyBytes  []byte
	keys      []upcomingKey
	addedSize int
	// saved are the lookups that will go on beneath the memtables and the table of hot values.
	saved []segments.Hint
}

// LookaheadSteps is the length of the longest chain.
const LookaheadSteps = 2 + segments.HintSteps

// mostUpcoming keeps what is fetched well within the processor's second cache.
const mostUpcoming = 256

type upcomingKey struct {
	key  []byte
	hash uint32
	read bool

	// in is the newest memtable that seems to have the key, and k is the key's ref there.
	in *memtable
	k  ref

	hot Hint
}

// Begin forgets any earlier keys.
func (a *Lookahead) Begin(b Batch) {
	a.End()
	a.space = b.space
}

// End lets go of the space.
func (a *Lookahead) End() {
	clear(a.keys)
	clear(a.saved)
	*a = Lookahead{keyBytes: a.keyBytes[:0], keys: a.keys[:0], saved: a.saved[:0]}
}

// WillSet copies a key that will probably be set.
func (a *Lookahead) WillSet(key []byte) { a.add(key, false) }

// WillReplace copies a key that will probably be read, and then set.
func (a *Lookahead) WillReplace(key []byte) { a.add(key, true) }

// WillAdd counts about how many bytes of values will be set.
func (a *Lookahead) WillAdd(bytes int) { a.addedSize += bytes }

func (a *Lookahead) add(key []byte, read bool) {
	if len(a.keys) < mostUpcoming {
		a.keyBytes = append(a.keyBytes, key...)
		a.keys = append(a.keys, upcomingKey{key: a.keyBytes[len(a.keyBytes)-len(key):], read: read})
	}
}

// Step is called with each number below LookaheadSteps in turn, once all the keys have been added.
func (a *Lookahead) Step(step int) {
	switch step {
	case 0:
		a.wantSlots()
	case 1:
		a.wantKeys()
	case 2:
		a.wantValues()
	}
	for i := 0; step >= 2 && i < len(a.saved); i++ {
		a.saved[i].Step(step - 2)
	}
}

func (a *Lookahead) wantSlots() {
	s := a.space
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range a.keys {
		u := &a.keys[i]
		u.hash = s.open().hash(u.key)
		for _, l := range u.memtablesOf(s) {
			cpucache.Want(l.index.firstSlot(u.hash), 1)
		}
		if u.read {
			u.hot = s.WantBucket(u.key)
		}
	}
	s.open().keys.wantRoom(len(a.keyBytes) + itemHeader*len(a.keys))
	s.open().values.wantRoom(a.addedSize)
}

// memtablesOf returns those that the key will be looked for in.
func (u *upcomingKey) memtablesOf(s *Space) []*memtable {
	if u.read {
		return s.memtables
	}
	return s.memtables[len(s.memtables)-1:]
}

func (a *Lookahead) wantKeys() {
	s := a.space
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range a.keys {
		u := &a.keys[i]
		for _, l := range slices.Backward(u.memtablesOf(s)) {
			if u.k = l.index.likely(u.hash); u.k != 0 {
				u.in = l
				l.keys.want(u.k, len(u.key))
				break
			}
		}
		if u.read && !u.hot.WantEntry() && u.in == nil {
			a.saved = append(a.saved, s.saved.Hint(u.key))
		}
	}
}

func (a *Lookahead) wantValues() {
	a.space.mu.Lock()
	defer a.space.mu.Unlock()
	for i := range a.keys {
		if u := &a.keys[i]; u.read && u.in != nil {
			u.in.values.want(u.in.keys.link(u.k), cpucache.LineBytes/2)
		}
	}
}
