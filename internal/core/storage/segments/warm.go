package segments

import "encoding/binary"

// A search is some fifteen misses of the processor's cache, each of which waits for the one before. Go has no instruction
// to prefetch. But loads that decide nothing overlap, so these functions load what a search is about to need, and
// return a sum that nobody wants. They are not inlined, or the compiler would see that.

const lineBytes = 64

//go:noinline
func warm(b []byte) (sum byte) {
	for i := 0; i < len(b); i += lineBytes {
		sum += b[i]
	}
	return sum
}

// warmTables loads the ends of two blocks, where the offsets of their runs are.
func warmTables(a, b block) {
	const tableBytes = 3*lineBytes + 1
	warm(a[max(0, len(a)-tableBytes):])
	warm(b[max(0, len(b)-tableBytes):])
}

// warmRuns loads the first keys of the runs that the next three steps of a binary search may look at.
//
//go:noinline
func warmRuns(table, entries []byte, low, high, steps int) (sum byte) {
	if low >= high || steps == 0 {
		return 0
	}
	middle := (low + high) / 2
	first := entries[binary.LittleEndian.Uint32(table[4*middle:]):]
	return first[0] + first[min(len(first)-1, lineBytes/2)] +
		warmRuns(table, entries, low, middle, steps-1) + warmRuns(table, entries, middle+1, high, steps-1)
}
