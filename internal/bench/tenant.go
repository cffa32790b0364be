package bench

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/system/cpucache"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// tenant is what the generator knows of one of its tenants.
type tenant struct {
	name string
	rank int
	seal uint64
	// records is how many the load gives it.
	records int
	// keyBytes is the workload's.
	keyBytes int
	shape    oracle.Shape
	// epoch is the highest that any answer has shown.
	epoch atomic.Uint64
	// The live orders are the keys from oldest up to next. An insert adds the next and a delete
	// removes the oldest, so equal shares of them keep the data at its size. They change under the lock, and only grow.
	// Reads draw their keys without it: a busy tenant's pacers would queue there, and fall behind.
	oldest, next atomic.Uint32

	// Every answer changes what follows, and every pacer reads what is above.
	_      [cpucache.LineBytes]byte
	mu     sync.Mutex
	order  *oracle.Order
	latest token
	sights sightQueue
}

// token is an acknowledged write that a buyer may ask to read.
type token struct {
	text string
	at   oracle.Position
	key  uint32
}

// ownerOf returns the region that writes under an epoch.
func ownerOf(epoch uint64) pb.Region {
	if epoch%2 == 1 {
		return pb.East
	}
	return pb.West
}

func (t *tenant) owner() pb.Region { return ownerOf(t.epoch.Load()) }

func (t *tenant) keyName(key uint32) string { return oracle.PaddedKeyName(key, t.keyBytes) }

func (t *tenant) learnEpoch(epoch uint64) {
	for known := t.epoch.Load(); epoch > known && !t.epoch.CompareAndSwap(known, epoch); {
		known = t.epoch.Load()
	}
}

// key returns the live key of a rank of popularity, one of n. The ranks are scattered over the
// keys, and a key keeps its rank until it is deleted.
func (t *tenant) key(rank, n uint64, random *rand.Rand) uint32 {
	const scatter = 2654435761 // a prime above any n
	oldest := t.oldest.Load()  // first, so that it is not past the next
	live := uint64(t.next.Load() - oldest)
	if live == 0 {
		return oldest
	}
	offset := (rank*scatter + t.seal%n + n - uint64(oldest)%n) % n
	if offset >= live {
		offset %= live
	} else if sharing := (live - offset + n - 1) / n; sharing > 1 {
		offset += n * random.Uint64N(sharing)
	}
	return oldest + uint32(offset)
}

// sightQueue has what reads have shown and the oracle is yet to be told. Only one of those reads waits for the
// tenant's lock, and brings the others' sights with it. Otherwise a busy tenant's writes would queue behind them all.
type sightQueue struct {
	mu      sync.Mutex
	waiting []oracle.Sight
	carried bool // some read is telling the oracle, and will not end until none waits
	spare   []oracle.Sight
}

// saw has the oracle judge what a read showed, before the last of the tenant's reads that are under way ends.
func (t *tenant) saw(sights ...oracle.Sight) {
	if t.mu.TryLock() {
		t.judge(sights)
		return
	}
	q := &t.sights
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, sights...)
	if q.carried {
		return
	}
	q.carried = true
	for len(q.waiting) > 0 {
		q.waiting, q.spare = q.spare[:0], q.waiting
		q.mu.Unlock()
		t.mu.Lock()
		t.judge(q.spare)
		q.mu.Lock()
	}
	q.carried = false
}

// judge takes the tenant's lock held, and releases it.
func (t *tenant) judge(sights []oracle.Sight) {
	defer t.mu.Unlock()
	for _, s := range sights {
		t.order.Saw(s)
	}
}
