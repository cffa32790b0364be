package bench

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"tidewell.dev/homeport/internal/bench/oracle"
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

	mu    sync.Mutex
	order *oracle.Order
	// The live orders are the keys from oldest up to next. An insert adds the next and a delete
	// removes the oldest, so equal shares of them keep the data at its size.
	oldest, next uint32
	latest       token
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
// keys, and a key keeps its rank until it is deleted. The lock is held.
func (t *tenant) key(rank, n uint64, random *rand.Rand) uint32 {
	const scatter = 2654435761 // a prime above any n
	live := uint64(t.next - t.oldest)
	if live == 0 {
		return t.oldest
	}
	offset := (rank*scatter + t.seal%n + n - uint64(t.oldest)%n) % n
	if offset >= live {
		offset %= live
	} else if sharing := (live - offset + n - 1) / n; sharing > 1 {
		offset += n * random.Uint64N(sharing)
	}
	return t.oldest + uint32(offset)
}
