package phrases

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// alphabetBits is what one more alphabet must save on the samples. A field that joins a larger alphabet is also ready
// for symbols that its own samples happened to lack.
const alphabetBits = 256

// chooseAlphabets gives each phrase that has a field an alphabet, and returns those that are learnt. The fields with
// the most symbols choose first, and each goes where it adds the fewest bits.
func chooseAlphabets(kept []*candidate) (learnt []symbolSet) {
	weight := func(c *candidate) int { return c.fields * c.length.leader }
	fields := slices.DeleteFunc(slices.Clone(kept), func(c *candidate) bool { return !c.hasField() })
	slices.SortStableFunc(fields, func(a, b *candidate) int { return cmp.Compare(weight(b), weight(a)) })
	var sets [alphabets]symbolSet
	var weights [alphabets]int
	end := firstLearnt
	for _, c := range fields {
		best, fewest := anyByte, 8*weight(c)+alphabetBits
		for a := firstLearnt; a < min(end+1, alphabets); a++ {
			added := sets[a].union(c.symbols).bits(weights[a]+weight(c)) - sets[a].bits(weights[a])
			if a == end {
				added += alphabetBits
			}
			if added < fewest {
				best, fewest = a, added
			}
		}
		c.alphabet = uint8(best)
		sets[best] = sets[best].union(c.symbols)
		weights[best] += weight(c)
		end = max(end, best+1)
	}
	return sets[firstLearnt:end]
}

// symbolSet has a bit for each byte.
type symbolSet [4]uint64

func (s *symbolSet) add(text string) {
	for i := range len(text) {
		s[text[i]/64] |= 1 << (text[i] % 64)
	}
}

func (s symbolSet) union(other symbolSet) symbolSet {
	for i := range s {
		s[i] |= other[i]
	}
	return s
}

func (s symbolSet) size() (size int) {
	for _, word := range s {
		size += bits.OnesCount64(word)
	}
	return size
}

// bits returns what so many symbols of this alphabet take.
func (s symbolSet) bits(symbols int) int {
	if s.size() > mostSymbols {
		return math.MaxInt32
	}
	return symbols * int(widthOf(s.size()))
}

func (s symbolSet) appendTo(b []byte) []byte {
	for symbol := range 256 {
		if s[symbol/64]>>(symbol%64)&1 != 0 {
			b = append(b, byte(symbol))
		}
	}
	return b
}
