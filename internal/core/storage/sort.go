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
	sorter{a, job, make([]headed, len(list))}.sortFrom(0, list)
	sorted := make([]ref, len(items))
	for i, item := range list {
		sorted[i] = ref(item)
	}
	return sorted
}

type sorter struct {
	*arena
	job   *engine.Job
	spare []headed
}

// sortFrom sorts items that start with so many bytes alike: by the first four that differ, and then each group that
// ties.
func (s sorter) sortFrom(alike int, list []headed) {
	if len(list) > fewItems {
		alike += s.commonPrefix(alike, list)
		for i, item := range list {
			s.wantAhead(list, i, alike)
			list[i] = headed(engine.Head(s.bytes(ref(item))[alike:]))<<32 | headed(ref(item))
			s.job.Step()
		}
		s.sortHeads(list)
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

// sortHeads orders a list by its four bytes: a long one by each byte in turn, from the last.
func (s sorter) sortHeads(list []headed) {
	const fewHeads = 64
	if len(list) <= fewHeads {
		slices.Sort(list)
		return
	}
	from, to := list, s.spare[:len(list)]
	for shift := 32; shift < 64; shift += 8 {
		if s.distribute(from, to, shift) {
			from, to = to, from
		}
	}
	copy(list, from)
}

// distribute copies items in the order of one of their bytes, and otherwise as they were. It reports false, and copies
// none, if all have the same.
func (s sorter) distribute(from, to []headed, shift int) bool {
	const betweenRests = 4096
	var places [256]int
	for _, item := range from {
		places[byte(item>>shift)]++
	}
	next := 0
	for b, count := range places {
		if count == len(from) {
			return false
		}
		places[b], next = next, next+count
	}
	for some := range slices.Chunk(from, betweenRests) {
		for _, item := range some {
			place := &places[byte(item>>shift)]
			to[*place] = item
			*place++
		}
		if len(some) == betweenRests {
			s.job.Rest()
		}
	}
	return true
}

// wantAhead asks the processor for an item that a pass over a list will soon come to.
func (s sorter) wantAhead(list []headed, at, alike int) {
	const ahead = 12
	if at == 0 {
		for _, item := range list[:min(ahead, len(list))] {
			s.want(ref(item), alike)
		}
	}
	if at+ahead < len(list) {
		s.want(ref(list[at+ahead]), alike)
	}
}

// commonPrefix returns how many more bytes the items have alike.
func (s sorter) commonPrefix(alike int, list []headed) int {
	common := s.bytes(ref(list[0]))[alike:]
	for i := 0; i < len(list) && len(common) > 0; i++ {
		s.wantAhead(list, i, alike)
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
