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

// searchNear is search for an answer that is probably no more than near, which is not zero. Each item that is looked
// at is a miss of the processor's cache.
func (a *arena) searchNear(sorted []ref, key []byte, near int) int {
	for near < len(sorted) && bytes.Compare(a.bytes(sorted[near]), key) < 0 {
		near *= 2
	}
	return a.search(sorted[:min(near, len(sorted))], key)
}

// headed is a ref, beneath four of its item's bytes. To sort those as numbers needs no look at the items.
type headed uint64

// fewItems are compared whole.
const fewItems = 6

// sort returns some items in order.
func (a *arena) sort(items []ref, job *engine.Job) []ref {
	list := make([]headed, len(items))
	for i, item := range items {
		list[i] = headed(item)
	}
	sorter{a, job}.sortFrom(0, list)
	sorted := make([]ref, len(items))
	for i, item := range list {
		sorted[i] = ref(item)
	}
	return sorted
}

type sorter struct {
	*arena
	job *engine.Job
}

// sortFrom sorts items that start with so many bytes alike: by the first four that differ, and then each group that
// ties.
func (s sorter) sortFrom(alike int, list []headed) {
	if len(list) > fewItems {
		alike += s.commonPrefix(alike, list)
		for i, item := range list {
			list[i] = headed(engine.Head(s.bytes(ref(item))[alike:]))<<32 | headed(ref(item))
			s.job.Step()
		}
		s.sortNumbers(list)
	}
	// All of them tie only if one has ended where the others have zeros.
	if len(list) <= fewItems || tied(list) == len(list) {
		slices.SortFunc(list, func(x, y headed) int { return s.compare(ref(x), ref(y)) })
		return
	}
	for len(list) > 0 {
		n := tied(list)
		if n > 1 {
			s.sortFrom(alike, list[:n])
		}
		list = list[n:]
	}
}

// sortNumbers halves a list of different numbers until it can be sorted between two rests.
func (s sorter) sortNumbers(list []headed) {
	const atOnce = 4096
	if len(list) <= atOnce {
		slices.Sort(list)
		return
	}
	least := slices.Min(list)
	middle, low := least+(slices.Max(list)-least)/2, 0
	for i, item := range list {
		if item <= middle {
			list[i], list[low] = list[low], item
			low++
		}
	}
	for _, half := range [...][]headed{list[:low], list[low:]} {
		s.job.Rest()
		s.sortNumbers(half)
	}
}

// commonPrefix returns how many more bytes the items have alike.
func (s sorter) commonPrefix(alike int, list []headed) int {
	common := s.bytes(ref(list[0]))[alike:]
	for i := 1; i < len(list) && len(common) > 0; i++ {
		common = common[:engine.CommonPrefix(common, s.bytes(ref(list[i]))[alike:])]
		s.job.Step()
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
