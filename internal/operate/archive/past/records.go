package past

import (
	"bufio"
	"cmp"
	"container/heap"
	"errors"
	"io"
	"maps"
	"os"
	"slices"

	"tidewell.dev/homeport/internal/operate/archive/event"
	"tidewell.dev/homeport/internal/system/userfile"
)

const (
	// heldBytes of a tenant's lines are in memory.
	heldBytes = 32 << 20
	// recordBytes is what a record takes beyond its line.
	recordBytes = 100
)

// records keeps the last line that it was given for each key. What does not fit in memory goes to a temporary file,
// in sorted runs.
type records struct {
	held        map[string]event.Record
	bytes, room int
	spool       *os.File
	// ends has where each run ends in the spool, oldest first.
	ends []int64
}

func newRecords() *records { return &records{held: map[string]event.Record{}, room: heldBytes} }

func (r *records) close() {
	if r.spool != nil {
		_ = r.spool.Close()
	}
}

func (r *records) clear() error {
	r.held, r.bytes = map[string]event.Record{}, 0
	if len(r.ends) == 0 {
		return nil
	}
	r.ends = nil
	return r.spool.Truncate(0)
}

func (r *records) set(record event.Record) error {
	was, had := r.held[record.Key]
	if !had {
		r.bytes += recordBytes + len(record.Key)
	}
	record.Line = append(was.Line[:0], record.Line...)
	r.bytes += cap(record.Line) - cap(was.Line)
	r.held[record.Key] = record
	if r.bytes < r.room {
		return nil
	}
	return r.spill()
}

func (r *records) spill() (err error) {
	if r.spool == nil {
		r.spool, err = userfile.Nameless("")
		if err != nil {
			return err
		}
	}
	var end int64
	if len(r.ends) > 0 {
		end = r.ends[len(r.ends)-1]
	}
	out := bufio.NewWriterSize(io.NewOffsetWriter(r.spool, end), 1<<20)
	for _, key := range slices.Sorted(maps.Keys(r.held)) {
		n, _ := out.Write(r.held[key].Line) // Flush returns the error.
		end += int64(n)
	}
	r.ends = append(r.ends, end)
	r.held, r.bytes = map[string]event.Record{}, 0
	return out.Flush()
}

// each gives the line of every record that exists, in the order of the keys.
func (r *records) each(tenant string, take func(line []byte) error) error {
	if len(r.ends) > 0 {
		return r.eachSpilled(tenant, take)
	}
	for _, key := range slices.Sorted(maps.Keys(r.held)) {
		if record := r.held[key]; !record.Deleted {
			if err := take(record.Line); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *records) eachSpilled(tenant string, take func(line []byte) error) error {
	if err := r.spill(); err != nil {
		return err
	}
	var open runs
	var start int64
	for age, end := range r.ends {
		// Each begins at the empty key, which no record has.
		open = append(open, &run{lines: bufio.NewReader(io.NewSectionReader(r.spool, start, end-start)), age: age})
		start = end
	}
	heap.Init(&open)
	for last := ""; len(open) > 0; {
		next := open[0]
		if next.Key != last && !next.Deleted {
			if err := take(next.Line); err != nil {
				return err
			}
		}
		last = next.Key
		switch err := next.advance(tenant); {
		case errors.Is(err, io.EOF):
			heap.Pop(&open)
		case err != nil:
			return err
		default:
			heap.Fix(&open, 0)
		}
	}
	return nil
}

// run is a part of the spool, at one of its records.
type run struct {
	event.Record
	lines *bufio.Reader
	age   int
}

func (r *run) advance(tenant string) error {
	line, err := r.lines.ReadBytes('\n')
	if err == nil {
		_, r.Record, err = event.Parse(tenant, line)
	}
	return err
}

// runs is a heap. Of two at one key, the later comes first.
type runs []*run

func (h runs) Len() int      { return len(h) }
func (h runs) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runs) Push(r any)   { *h = append(*h, r.(*run)) }

func (h runs) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].Key, h[j].Key), cmp.Compare(h[j].age, h[i].age)) < 0
}

func (h *runs) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
