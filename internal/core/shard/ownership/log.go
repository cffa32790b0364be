package ownership

import "sort"

var noSpan = &Span{Term: uint64(FirstTerm)}

// SpanAt returns the span that holds an offset, or the last if the offset is past the end.
func (l *Log) SpanAt(offset uint64) *Span {
	n := len(l.Spans)
	if n > 0 && l.Spans[n-1].First > offset {
		n = sort.Search(n, func(i int) bool { return l.Spans[i].First > offset })
	}
	if n == 0 {
		return noSpan
	}
	return l.Spans[n-1]
}

// Head returns the span of the last entry.
func (l *Log) Head() *Span { return l.SpanAt(l.End) }

// Has reports whether the log reaches an offset, under that incarnation. Two logs that share an
// entry share every entry before it.
func (l *Log) Has(incarnation, offset uint64) bool {
	return offset <= l.End && l.SpanAt(offset).Incarnation == incarnation
}

// Extends reports whether the log has every entry that a copy of it has.
func (l *Log) Extends(c *Log) bool { return l.Has(c.Head().Incarnation, c.End) }

// Common returns the offset of the last entry that two versions of a log share.
func (l *Log) Common(other *Log) uint64 {
	offset := min(l.End, other.End)
	for offset > 0 {
		mine, theirs := l.SpanAt(offset), other.SpanAt(offset)
		if mine.Incarnation == theirs.Incarnation {
			break
		}
		offset = max(mine.First, theirs.First, 1) - 1
	}
	return offset
}

// StrandingOf returns the stranding that holds an entry, or nil if the entry is not stranded.
func (l *Log) StrandingOf(incarnation, offset uint64) *Stranding {
	for _, s := range l.Strandings {
		if s.Incarnation == incarnation && s.First <= offset && offset <= s.Last {
			return s
		}
	}
	return nil
}

// StrandedBy returns the term that stranded the entry at an offset, or zero, and the last offset
// through which the answer is sure to be the same.
func (l *Log) StrandedBy(offset uint64) (by Term, through uint64) {
	incarnation := l.SpanAt(offset).Incarnation
	through = l.End
	for _, s := range l.Spans {
		if s.First > offset {
			through = min(through, s.First-1)
		}
	}
	for _, s := range l.Strandings {
		switch {
		case s.Incarnation != incarnation || s.Last < offset:
		case s.First <= offset:
			return Term(s.Term), min(through, s.Last)
		default:
			through = min(through, s.First-1)
		}
	}
	return 0, through
}

// StrandPast marks every entry past the fork offset that is not yet stranded as stranded by a term, and as still to
// undo.
func (l *Log) StrandPast(forkOffset uint64, term Term) {
	for first := forkOffset + 1; first <= l.End; {
		by, last := l.StrandedBy(first)
		if by == 0 {
			l.Strandings = append(l.Strandings, &Stranding{
				Incarnation: l.SpanAt(first).Incarnation, First: first, Last: last, Term: uint64(term),
				ToUndo: last - first + 1,
			})
		}
		first = last + 1
	}
}

// Strand marks one entry, which the other region has undone, and returns the stranding that now holds it.
func (l *Log) Strand(incarnation, offset uint64, term Term) *Stranding {
	return l.strand(incarnation, offset, term, false)
}

// StrandLost is Strand for an entry of which damage has left nothing.
func (l *Log) StrandLost(incarnation, offset uint64, term Term) {
	l.strand(incarnation, offset, term, true)
}

func (l *Log) strand(incarnation, offset uint64, term Term, lost bool) *Stranding {
	for _, s := range l.Strandings {
		if s.Incarnation == incarnation && s.Last+1 == offset && Term(s.Term) == term && s.Lost == lost {
			s.Last = offset
			return s
		}
	}
	s := &Stranding{Incarnation: incarnation, First: offset, Last: offset, Term: uint64(term), Lost: lost}
	l.Strandings = append(l.Strandings, s)
	return s
}

// NextToUndo returns the newest stranded entry that has not been undone, or nil.
func (l *Log) NextToUndo() (in *Stranding, offset uint64) {
	for _, s := range l.Strandings {
		if newest := s.First + s.ToUndo - 1; s.ToUndo > 0 && newest > offset {
			in, offset = s, newest
		}
	}
	return in, offset
}
