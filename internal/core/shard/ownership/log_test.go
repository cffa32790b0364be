package ownership

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// entries is a log written out in full: the incarnation of each entry.
type entries []uint64

// grow returns the entries and a few more, under incarnations from fresh on.
func (e entries) grow(t *rapid.T, fresh uint64) entries {
	e = slices.Clone(e)
	for _, restarts := range rapid.SliceOfN(rapid.Bool(), 0, 12).Draw(t, "restarts") {
		if restarts || len(e) == 0 {
			fresh++
			e = append(e, fresh)
		} else {
			e = append(e, e[len(e)-1])
		}
	}
	return e
}

func (e entries) log() *Log {
	l := &Log{End: uint64(len(e))}
	for i, incarnation := range e {
		if i == 0 || incarnation != e[i-1] {
			l.Spans = append(l.Spans, &Span{First: uint64(i + 1), Incarnation: incarnation, Term: uint64(FirstTerm)})
		}
	}
	return l
}

// forks returns a log, and what it became after it went back to an earlier point and restarted.
func forks(t *rapid.T) (was, is entries) {
	was = entries{}.grow(t, 100)
	is = slices.Clone(was[:rapid.IntRange(0, len(was)).Draw(t, "kept")])
	if rapid.Bool().Draw(t, "went on") {
		is = append(is, 200).grow(t, 200)
	}
	return was, is
}

func TestSpansTellWhereTwoLogsPart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		was, is := forks(t)
		common := 0
		for common < min(len(was), len(is)) && was[common] == is[common] {
			common++
		}
		for _, pair := range [][2]entries{{was, is}, {is, was}} {
			a, b := pair[0].log(), pair[1].log()
			if a.Common(b) != uint64(common) || a.Extends(b) != (common == len(pair[1])) {
				t.Fatalf("%v and %v: common %d, extends %v", pair[0], pair[1], a.Common(b), a.Extends(b))
			}
		}
	})
}

func TestEachStrandedEntryIsUndoneOnceNewestFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := entries{}.grow(t, 0).log()
		strandedBy := make([]Term, l.End+1)
		for i, forkOffset := range rapid.SliceOfN(rapid.Uint64Max(l.End), 1, 3).Draw(t, "cuts") {
			term := FirstTerm + Term(i+1)
			l.StrandPast(forkOffset, term)
			for offset := l.End; offset > forkOffset; offset-- {
				if strandedBy[offset] != 0 {
					continue
				}
				strandedBy[offset] = term
				in, next := l.NextToUndo()
				if next != offset {
					t.Fatalf("the next to undo is %d, want %d: %v", next, offset, l)
				}
				in.ToUndo--
			}
			if in, next := l.NextToUndo(); in != nil {
				t.Fatalf("%d is left to undo after a cut at %d: %v", next, forkOffset, l)
			}
		}
		for first := uint64(1); first <= l.End; first++ {
			by, through := l.StrandedBy(first)
			if through < first || slices.ContainsFunc(strandedBy[first:through+1], func(want Term) bool { return want != by }) {
				t.Fatalf("%d to %d are said to be stranded by %v, want %v", first, through, by, strandedBy)
			}
		}
	})
}
