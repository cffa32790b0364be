package segments

import (
	"bytes"
	"encoding/binary"
	"math"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// signpost stands for a page's bound in the binary search of pageOf, which would otherwise miss the processor's cache
// twice at each step. The search comes to a page between the same two others every time, so a key that gets there has
// the prefix that their bounds share. A signpost is the six bytes after that prefix, above its length.
type signpost uint64

// signpostOf takes a key that has at least so many bytes. It pads the rest with zeros.
func signpostOf(key []byte, shared uint16) signpost {
	if rest := key[shared:]; len(rest) >= 8 {
		return signpost(binary.BigEndian.Uint64(rest))&^math.MaxUint16 | signpost(shared)
	}
	var head [8]byte
	copy(head[:6], key[shared:])
	return signpost(binary.BigEndian.Uint64(head[:])) | signpost(shared)
}

// placeSignposts makes those of the pages from low up to high, which it halves as pageOf does.
func (v *version) placeSignposts(low, high int) {
	if low >= high {
		return
	}
	middle, shared := (low+high)/2, 0
	if low > 1 && high < len(v.pages) {
		shared = engine.CommonPrefix(v.pages[low-1].low, v.pages[high].low)
	}
	v.signposts[middle] = signpostOf(v.pages[middle].low, uint16(min(shared, math.MaxUint16)))
	v.placeSignposts(low, middle)
	v.placeSignposts(middle+1, high)
}

// pageOf returns the index of the page that would have a key.
func (v *version) pageOf(key []byte) int {
	low, _ := v.narrow(key, 1, len(v.pages), 0)
	return low - 1
}

// narrow goes on with a search until at most so many bounds are left. The key's page is from low-1 up to high.
func (v *version) narrow(key []byte, low, high, bounds int) (int, int) {
	for high-low > bounds {
		middle := (low + high) / 2
		bound := v.signposts[middle]
		wanted := signpostOf(key, uint16(bound))
		if bound < wanted || bound == wanted && bytes.Compare(v.pages[middle].low, key) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, high
}
