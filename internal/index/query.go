package index

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Span is the rows that a query asks for, from Start up to End.
type Span struct {
	Start, End []byte
	// Fields is how many of the index's the query names.
	Fields int
}

// SpanOf reads a list's eq, start and end, or says what is wrong with them.
func SpanOf(q *pb.ListRequest) (s Span, err error) {
	if max(len(q.GetEq()), len(q.GetStart()), len(q.GetEnd())) > limits.IndexQueryBytes {
		return s, fmt.Errorf("eq, start and end may each have %d bytes", limits.IndexQueryBytes)
	}
	var values []json.RawMessage
	if q.Eq != nil && (json.Unmarshal([]byte(*q.Eq), &values) != nil || values == nil) {
		return s, fmt.Errorf(`eq must be a JSON array of the values of the index's first fields, such as ["open"], and not %.100q`, *q.Eq)
	}
	var equal []byte
	for _, value := range values {
		if equal, err = appendValue(equal, "each value in eq", value); err != nil {
			return s, err
		}
	}
	equal = slices.Clip(equal)
	s = Span{Start: equal, End: append(equal, 0xff), Fields: len(values)} // No value begins with that byte.
	if q.Start != nil || q.End != nil {
		s.Fields++
	}
	if q.Start != nil {
		if s.Start, err = appendValue(equal, "start", []byte(*q.Start)); err != nil {
			return s, err
		}
	}
	if q.End != nil {
		s.End, err = appendValue(equal, "end", []byte(*q.End))
	}
	return s, err
}

func appendValue(to []byte, what string, text []byte) ([]byte, error) {
	text = bytes.Trim(text, " \t\r\n")
	if !json.Valid(text) || !utf8.Valid(text) || !edit.IsScalar(text) {
		return nil, fmt.Errorf(`%s must be a JSON string in its quotes, a number, true, false or null, and not %.100q`, what, text)
	}
	to, ok := edit.AppendOrdered(to, text)
	if !ok {
		return nil, fmt.Errorf("the exponent of %.100s is too large", text)
	}
	return to, nil
}

// DueAt returns the rows of an index with "expire" whose time has come: those with a number that is not above a time.
func DueAt(unixSeconds int64) Span {
	last, _ := edit.AppendOrdered(nil, strconv.AppendInt(nil, unixSeconds, 10)) // It has no exponent.
	return Span{Start: edit.BeforeNumbers(), End: append(last, 0xff), Fields: 1}
}

// Has reports whether a row is in the span.
func (s Span) Has(row []byte) bool {
	return bytes.Compare(s.Start, row) <= 0 && bytes.Compare(row, s.End) < 0
}

// From leaves of a span what a later page has. The row is the first that the page shows.
func (s Span) From(row []byte, reverse bool) Span {
	if after := append(slices.Clip(row), 0); reverse && bytes.Compare(after, s.End) < 0 {
		s.End = after
	}
	if !reverse && bytes.Compare(row, s.Start) > 0 {
		s.Start = row
	}
	return s
}
