package shard

import (
	"iter"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// nameIndex finds tenants by name, from any goroutine and without a lock. Only one goroutine adds to it. It
// is an open hash table, which costs a miss of the processor's cache where a sync.Map costs five.
type nameIndex struct {
	// At most half of the slots are taken, and none is ever emptied. To grow is to replace them all.
	slots atomic.Pointer[slots]
	count int
	seed  uint64 // random, so that nobody can choose names that collide
}

type slots []slot

// A slot's tenant is stored before its hash, which is zero until then.
type slot struct {
	hash   atomic.Uint64
	tenant *tenant
}

func (x *nameIndex) hash(name string) uint64 { return max(1, xxh3.HashStringSeed(name, x.seed)) }

// find returns nil if there is no such tenant.
func (x *nameIndex) find(name string) *tenant {
	all, hash := *x.slots.Load(), x.hash(name)
	for i := hash; ; i++ {
		s := all.at(i)
		if held := s.hash.Load(); held == 0 {
			return nil
		} else if held == hash && s.tenant.name == name {
			return s.tenant
		}
	}
}

// put adds a tenant that it does not have.
func (x *nameIndex) put(t *tenant) {
	all := *x.slots.Load()
	if x.count++; 2*x.count > len(all) {
		grown := make(slots, 2*len(all))
		for t := range x.each() {
			grown.put(x.hash(t.name), t)
		}
		x.slots.Store(&grown)
		all = grown
	}
	all.put(x.hash(t.name), t)
}

// each yields the tenants in no useful order. It is for the goroutine that adds.
func (x *nameIndex) each() iter.Seq[*tenant] {
	return func(yield func(*tenant) bool) {
		all := *x.slots.Load()
		for i := range all {
			if t := all[i].tenant; t != nil && !yield(t) {
				return
			}
		}
	}
}

func (all slots) at(i uint64) *slot { return &all[i&uint64(len(all)-1)] }

func (all slots) put(hash uint64, t *tenant) {
	i := hash
	for all.at(i).tenant != nil {
		i++
	}
	all.at(i).tenant = t
	all.at(i).hash.Store(hash)
}
