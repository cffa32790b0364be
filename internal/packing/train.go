package packing

import (
	"cmp"
	"maps"
	"slices"
)

// rounds is enough for phrases to grow to their longest, and then settle.
const rounds = 7

// Train makes a dictionary for documents like these. It takes about a millisecond for 2 KiB of them,
// and always gives the same result for the same samples.
func Train(samples [][]byte) *Dictionary {
	var phrases []string
	for round := range rounds {
		phrases = bestPhrases(withPhrases(phrases), samples, round < rounds-1)
	}

	d := withPhrases(phrases)
	counts := make([]int, d.count)
	for _, text := range samples {
		for len(text) > 0 {
			s := d.match(text)
			counts[s]++
			text = text[d.length[s]:]
		}
	}
	widths := codeWidths(counts)
	stored := slices.Clone(widths[:256])
	for i, phrase := range phrases {
		stored = append(append(stored, widths[256+i], byte(len(phrase))), phrase...)
	}
	d.id, d.stored = IDOf(stored), stored
	d.assignCodes(widths)
	return d
}

// bestPhrases cuts the samples into d's symbols, and returns the phrases that would save the most:
// among those symbols and, if they may grow, among runs of two or three of them.
func bestPhrases(d *Dictionary, samples [][]byte, grow bool) []string {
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
	return phrases[:min(len(phrases), symbols-256)]
}

// codeWidths gives every symbol a code length, also one that was never seen. All start at the
// longest; then, while there is room in the code, it shortens the one that saves the most bits for
// the room that it takes.
func codeWidths(counts []int) []uint8 {
	widths := slices.Repeat([]uint8{longestCode}, len(counts))
	room := 1<<longestCode - len(counts)
	for {
		best, bestWorth := -1, 0
		for s, count := range counts {
			if worth := count << widths[s]; worth > bestWorth && 1<<(longestCode-widths[s]) <= room {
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
