package compression

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// Train is how earlier versions made dictionaries. The tests use it to show that whatever those stored can be read.

// rounds is enough for phrases to grow to their longest, and then settle.
const rounds = 7

// Train makes a dictionary for documents like these. It takes about a millisecond a KiB of them,
// and always gives the same result for the same samples.
func Train(samples [][]byte) *Dictionary {
	var phrases []string
	for round := range rounds {
		phrases = bestPhrases(withPhrases(phrases), samples, round < rounds-1)
	}

	d := withPhrases(phrases)
	context, counts := chooseContexts(followers(d, samples))
	var stored []byte
	for i, phrase := range phrases {
		stored = append(append(stored, context[256+i], byte(len(phrase))), phrase...)
	}
	stored = append(stored, contexts)
	for _, h := range counts {
		widths := h.widths()
		stored = append(append(stored, widths[escape]), widths[:d.count]...)
	}
	parsed, err := Parse(stored)
	if err != nil {
		panic(err)
	}
	return parsed
}

// bestPhrases cuts the samples into d's symbols, and returns the phrases that would save the most:
// among those symbols and, if they may grow, among runs of two or three of them.
func bestPhrases(d *sharedCode, samples [][]byte, grow bool) []string {
	counts, size := map[string]int{}, 0
	for _, sample := range samples {
		size += len(sample)
		text := string(sample)
		starts := [3]int{-1, -1, 0} // of the last three symbols
		for end := 0; end < len(text); starts = [3]int{starts[1], starts[2], end} {
			end += int(d.length[d.match(sample[end:])])
			for i, start := range starts {
				if n := end - start; start >= 0 && n >= shortestPhrase && n <= longestPhrase && (grow || i == 2) {
					counts[text[start:end]]++
				}
			}
		}
	}
	// What is rarer than this is likely to be chance.
	maps.DeleteFunc(counts, func(_ string, count int) bool { return count < 3+size>>14 })
	saving := func(phrase string) int { return counts[phrase] * (len(phrase) - 1) }
	phrases := slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(saving(b), saving(a)), cmp.Compare(a, b))
	})
	return phrases[:min(len(phrases), mostPhrases)]
}

// followers returns, for each phrase, the symbols that came after it up to and including the next
// phrase. Those at the start of a document are listed under symbol zero.
func followers(d *sharedCode, samples [][]byte) [][]uint16 {
	after := make([][]uint16, d.count)
	for _, text := range samples {
		for last := uint16(0); len(text) > 0; {
			s := d.match(text)
			after[last], text = append(after[last], s), text[d.length[s]:]
			if s >= 256 {
				last = s
			}
		}
	}
	return after
}

// chooseContexts puts together the phrases that are followed by the same kind of thing. It is k-means,
// with bits for distance; each new context starts from the phrase that is worst served so far.
func chooseContexts(after [][]uint16) (context []uint8, counts [contexts]histogram) {
	context = make([]uint8, len(after))
	recount := func() (costs [contexts]*[symbols]float64) {
		counts = [contexts]histogram{}
		for phrase, symbols := range after {
			counts[context[phrase]].add(symbols)
		}
		for i := range counts {
			costs[i] = counts[i].costs()
		}
		return costs
	}
	alone := make([]float64, len(after)) // what each would cost with a context to itself
	for phrase := 256; phrase < len(after); phrase++ {
		var own histogram
		own.add(after[phrase])
		alone[phrase] = cost(own.costs(), after[phrase])
	}

	costs := recount()
	for newest := uint8(1); newest < contexts; newest++ {
		worst, mostLost := 0, 0.0
		for phrase := 256; phrase < len(after); phrase++ {
			if lost := cost(costs[context[phrase]], after[phrase]) - alone[phrase]; lost > mostLost {
				worst, mostLost = phrase, lost
			}
		}
		if worst == 0 {
			break
		}
		context[worst] = newest
		for range 3 {
			costs = recount()
			for phrase := 256; phrase < len(after); phrase++ {
				for i := range newest + 1 {
					if cost(costs[i], after[phrase]) < cost(costs[context[phrase]], after[phrase]) {
						context[phrase] = i
					}
				}
			}
		}
		costs = recount()
	}
	return context, counts
}

func (h *histogram) add(symbols []uint16) {
	for _, s := range symbols {
		h[s]++
	}
}

// costs estimates the bits that each symbol would take.
func (h *histogram) costs() *[symbols]float64 {
	total := 1
	for _, count := range h {
		total += count
	}
	var costs [symbols]float64
	for s, count := range h {
		costs[s] = longestCode + symbolBits/2
		if count > 0 {
			costs[s] = math.Log2(float64(total) / float64(count))
		}
	}
	return &costs
}

func cost(costs *[symbols]float64, of []uint16) (bits float64) {
	for _, s := range of {
		bits += costs[s]
	}
	return bits
}

// histogram counts symbols.
type histogram [symbols]int

// widths returns code lengths for the counted symbols, leaving the rarest to the escape. All start at
// the longest; then, while there is room in the code, it shortens the one that saves the most bits for
// the room that it takes.
func (h histogram) widths() (widths [symbols]uint8) {
	total := 0
	for _, count := range h {
		total += count
	}
	coded := []int{escape}
	h[escape] = 1
	for s, count := range h[:escape] {
		if count > 1 && count<<(longestCode+2) > total && len(coded) < 1<<(longestCode-1) {
			coded = append(coded, s)
		} else {
			h[escape] += count
		}
	}
	for _, s := range coded {
		widths[s] = longestCode
	}
	for room := 1<<longestCode - len(coded); ; {
		best, bestWorth := -1, 0
		for _, s := range coded {
			if worth := h[s] << widths[s]; worth > bestWorth && widths[s] > 1 && 1<<(longestCode-widths[s]) <= room {
				best, bestWorth = s, worth
			}
		}
		if best < 0 {
			return widths
		}
		room -= 1 << (longestCode - widths[best])
		widths[best]--
	}
}
