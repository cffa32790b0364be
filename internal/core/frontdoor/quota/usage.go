package quota

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// halfLife is how much work, by all quota accounts together, it takes for half of an earlier charge to be
	// forgotten.
	halfLife = 100 * time.Millisecond
	// Quota accounts that have lately used much less than negligible are equals, and are served in the order in which
	// they came.
	negligible = time.Millisecond
)

// Usage is the one account of time: how much of a node's recent work each credential and each tenant has caused.
// Its zero value is ready, and it is safe from any goroutine.
//
// It sets no rate and refuses nothing. It only says who goes first when work has to wait, so a quota account may have
// all of a node that nobody else wants. For the same reason it needs no clock, and forgets as further work is done.
//
// An account's rank is the reading that the work counter will have when its use has been forgotten. A rank
// therefore changes only when its account is charged, and a [Queue] can keep its accounts in a heap.
type Usage struct {
	// mu is held to charge. Ranks are read without it, since a queue reads them under a lock that every caller needs.
	mu                   sync.Mutex
	work                 halfLives // all that was ever charged
	credentials, tenants table[halfLives]
}

// halfLives is an amount of work that only rises.
type halfLives struct{ bits atomic.Uint64 }

func (h *halfLives) get() float64 { return math.Float64frombits(h.bits.Load()) }

func (h *halfLives) raiseTo(amount float64) { h.bits.Store(math.Float64bits(max(h.get(), amount))) }

func rankIn(ranks *table[halfLives], hash uint64) float64 {
	first, second := ranks.cellsOf(hash)
	return min(first.get(), second.get())
}

// Charge counts some work against a quota account.
func (u *Usage) Charge(p Account, took time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.work.raiseTo(u.work.get() + float64(took)/float64(halfLife))
	u.add(&u.credentials, p.credential, took)
	u.add(&u.tenants, p.tenant, took)
}

func (u *Usage) add(ranks *table[halfLives], hash uint64, took time.Duration) {
	used := math.Exp2(max(0, rankIn(ranks, hash)-u.work.get()))
	rank := u.work.get() + math.Log2(used+float64(took)/float64(negligible))
	first, second := ranks.cellsOf(hash)
	first.raiseTo(rank)
	second.raiseTo(rank)
}

// Less reports whether one quota account has lately used less than another. Credentials are compared first, so a
// credential gains nothing by naming many tenants.
func (u *Usage) Less(a, b Account) bool {
	rankA, rankB := u.rank(a), u.rank(b)
	if a.credential != b.credential {
		return max(rankA.credential, rankA.unused) < max(rankB.credential, rankA.unused)
	}
	return max(rankA.tenant, rankA.unused) < max(rankB.tenant, rankA.unused)
}

// ranks has an account's two ranks, and the rank of an account that has used nothing.
type ranks struct{ credential, tenant, unused float64 }

// rank finds all quota accounts equal if no usage is recorded.
func (u *Usage) rank(p Account) ranks {
	if u == nil {
		return ranks{}
	}
	return ranks{rankIn(&u.credentials, p.credential), rankIn(&u.tenants, p.tenant), u.work.get()}
}
