package storage

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// A key's family is its section and all that follows up to the first zero: in most tables, its tenant. Nearly every scan
// stays within one family, and so cares for few of the keys that are out of order. To sort them all for it would cost
// each some ten misses of the processor's cache. So a scan picks its own out by a short hash of their family.

// mostPicked is how many keys out of order a scan will pick its family's from. Their hashes take 64 lines of the cache.
const mostPicked = 2048

// familyOf returns nil if a key has no such zero.
func familyOf(key []byte) []byte {
	section := min(len(key), engine.SectionBytes)
	zero := bytes.IndexByte(key[section:], 0)
	if zero < 0 {
		return nil
	}
	return key[:section+zero+1]
}

// familyOfAll returns the family of every key in a range, or nil if they may differ.
func familyOfAll(r engine.Range) []byte {
	family := familyOf(r.Start)
	if !bytes.HasPrefix(r.End, family) {
		return nil
	}
	return family
}

func (l *memtable) hashFamily(family []byte) uint16 { return uint16(xxh3.HashSeed(family, l.seed)) }

// pick returns those of an order's fresh keys that may be of a family. It is given a copy of the order's fresh keys that
// was made under the memtable's lock for sorting, which is still held.
func (l *memtable) pick(o *order, fresh []ref, keys *arena, family []byte) (picked []ref) {
	unhashed := fresh[len(o.families):]
	for _, k := range unhashed[:min(len(unhashed), mostFresh)] {
		keys.want(k, len(family))
	}
	for _, k := range unhashed {
		o.families = append(o.families, l.hashFamily(familyOf(keys.bytes(k))))
	}
	wanted := l.hashFamily(family)
	for i, hash := range o.families {
		if hash == wanted {
			picked = append(picked, fresh[i])
		}
	}
	return picked
}
