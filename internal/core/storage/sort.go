package storage

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

func (a *arena) compare(x, y ref) int { return bytes.Compare(a.bytes(x), a.bytes(y)) }

// search returns how many of some sorted items come before a key.
func (a *arena) search(sorted []ref, key []byte) int {
	i, _ := slices.BinarySearchFunc(sorted, key, func(k ref, key []byte) int { return bytes.Compare(a.bytes(k), key) })
	return i
}

// headed is a ref, beneath four of its item's bytes. To sort those as numbers needs no look at the items.
type headed uint64

// fewItems are compared whole.
const fewItems = 6

// sort returns some items in order.
func (a *arena) sort(items []ref) []ref {
	list := make([]headed, len(items))
	for i, item := range items {
		list[i] = headed(item)
	}
	a.sortFrom(0, list)
	sorted := make([]ref, len(items))
	for i, item := range list {
		sorted[i] = ref(item)
	}
	return sorted
}

// sortFrom sorts items that start with so many bytes alike: by the first four that differ, and then each group that ties.
func (a *arena) sortFrom(alike int, list []headed) {
	if len(list) > fewItems {
		alike += a.commonPrefix(alike, list)
		for i, item := range list {
			list[i] = headed(engine.Head(a.bytes(ref(item))[alike:]))<<32 | headed(ref(item))
		}
		slices.Sort(list)
	}
	// All of them tie only if one has ended where the others have zeros.
	if len(list) <= fewItems || tied(list) == len(list) {
		slices.SortFunc(list, func(x, y headed) int { return a.compare(ref(x), ref(y)) })
		return
	}
	for len(list) > 0 {
		n := tied(list)
		if n > 1 {
			a.sortFrom(alike, list[:n])
		}
		list = list[n:]
	}
}

// commonPrefix returns how many more bytes the items have alike.
func (a *arena) commonPrefix(alike int, list []headed) int {
	common := a.bytes(ref(list[0]))[alike:]
	for i := 1; i < len(list) && len(common) > 0; i++ {
		common = common[:engine.CommonPrefix(common, a.bytes(ref(list[i]))[alike:])]
	}
	return len(common)
}

// tied returns how many items have the same four bytes as the first.
func tied(sorted []headed) int {
	n := 1
	for n < len(sorted) && sorted[n]>>32 == sorted[0]>>32 {
		n++
	}
	return n
}
