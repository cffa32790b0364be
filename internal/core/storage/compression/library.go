package compression

import (
	"cmp"
	"math/bits"
	"strings"
	"sync"
	"sync/atomic"
)

// Name says which dictionary is meant, among all that a node has.
type Name struct {
	// Scope is from Library.NewScope.
	Scope  uint64
	Tenant string
	ID     ID
}

// Library caches the dictionaries that a node's shards have lately used. The zero value is ready, and it is safe from
// any goroutine. Every read of a record looks here, so finding one takes no lock and writes nothing. The price is that
// it drops dictionaries in turn, however much they are used, which costs a busy tenant one read of the store each turn.
type Library struct {
	// Bytes bounds its memory, and never changes. Zero stands for defaultLibraryBytes.
	Bytes int

	scopes atomic.Uint64
	slots  atomic.Pointer[[]slot] // nil until the first is added

	mu    sync.Mutex // to add or to drop
	bytes int
	hand  int // the slot that is to be emptied next
}

const (
	defaultLibraryBytes = 4 << 20
	// A dictionary may lie in any of so many slots, which fill a line of the processor's cache.
	ways = 4
	// bytesPerSlot leaves most slots empty, so that few dictionaries push each other out.
	bytesPerSlot = 1 << 10
)

// slot has its entry's ID too, which spares a search the other entries.
type slot struct {
	id    atomic.Uint64
	entry atomic.Pointer[entry]
}

type entry struct {
	name       Name
	dictionary Dictionary
}

// NewScope returns one that has no dictionaries yet.
func (l *Library) NewScope() uint64 { return l.scopes.Add(1) }

// Find returns nil if the library does not have it.
func (l *Library) Find(name Name) *Dictionary {
	set := l.setOf(name)
	for i := range set {
		if set[i].id.Load() != uint64(name.ID) {
			continue
		}
		if e := set[i].entry.Load(); e != nil && e.name == name {
			return &e.dictionary
		}
	}
	return nil
}

func (l *Library) setOf(name Name) []slot {
	slots := l.slots.Load()
	if slots == nil {
		return nil
	}
	set, _ := bits.Mul64(uint64(name.ID)*0x9e3779b97f4a7c15, uint64(len(*slots)/ways))
	return (*slots)[set*ways:][:ways]
}

// Add keeps a dictionary for a while.
func (l *Library) Add(name Name, d *Dictionary) {
	l.mu.Lock()
	defer l.mu.Unlock()
	budget := cmp.Or(l.Bytes, defaultLibraryBytes)
	if l.slots.Load() == nil {
		l.slots.Store(new(make([]slot, ways+budget/bytesPerSlot)))
	}
	if l.Find(name) != nil {
		return
	}
	for slots := *l.slots.Load(); l.bytes > 0 && l.bytes+d.memoryBytes() > budget; {
		l.empty(&slots[l.hand])
		l.hand = (l.hand + 1) % len(slots)
	}
	s := l.slotFor(name)
	l.empty(s)
	name.Tenant = strings.Clone(name.Tenant) // It may be part of a request.
	s.entry.Store(&entry{name, *d})
	s.id.Store(uint64(name.ID))
	l.bytes += d.memoryBytes()
}

// slotFor returns an empty slot if there is one, and otherwise that of the oldest scope, which may well have ended.
func (l *Library) slotFor(name Name) *slot {
	set := l.setOf(name)
	oldest := &set[0]
	for i := range set {
		e := set[i].entry.Load()
		if e == nil {
			return &set[i]
		}
		if e.name.Scope < oldest.entry.Load().name.Scope {
			oldest = &set[i]
		}
	}
	return oldest
}

func (l *Library) empty(s *slot) {
	if e := s.entry.Swap(nil); e != nil {
		l.bytes -= e.dictionary.memoryBytes()
	}
}
