package event

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// KindDigest is that of an event which stands for a run of a tenant's writes, as if they had been one. It has the last
// version of each record that they changed, and the latest of their times. So a restore to any later time can pass a
// busy tenant's million writes by reading its thousand records.
const KindDigest = "digest"

// largestDigest bounds the memory for one.
const largestDigest = 16 << 20

// ErrNoDigest means that some lines are more than writes in a row, or change too many records.
var ErrNoDigest = errors.New("these lines have no digest")

// Digest is one that is being made. The zero value is empty.
type Digest struct {
	event   Event
	records map[string][]byte
	bytes   int
}

// Add takes a tenant's next lines, which may be those of a digest.
func (d *Digest) Add(tenant string, lines []byte) error {
	for line := range bytes.Lines(lines) {
		e, record, err := Parse(tenant, line)
		switch {
		case err != nil:
			return err
		case e != nil && !d.follow(e), e == nil && d.records == nil, d.bytes > largestDigest:
			return ErrNoDigest
		case e == nil:
			was := d.records[record.Key]
			d.bytes += len(line) - len(was)
			d.records[record.Key] = append(was[:0], line...)
		}
	}
	return nil
}

func (d *Digest) follow(e *Event) bool {
	if e.Kind != pb.ChangeWrite && e.Kind != KindDigest || e.Settings != nil {
		return false
	}
	if d.records == nil {
		d.event = Event{Tenant: e.Tenant, Kind: KindDigest, Seq: e.FirstSeq() - 1, From: e.FirstSeq()}
		d.records = map[string][]byte{}
	}
	follows := e.FirstSeq() == d.event.Seq+1
	d.event.Epoch, d.event.Seq = e.Epoch, e.Seq
	d.event.Token, d.event.UnixMs = e.Token, max(d.event.UnixMs, e.Time())
	return follows
}

// Lines returns the digest's event, and its records in the order of their keys.
func (d *Digest) Lines() []byte {
	d.event.Lines = uint64(len(d.records))
	lines, _ := json.Marshal(&d.event) // It has been decoded.
	lines = append(slices.Grow(lines, d.bytes+1), '\n')
	for _, key := range slices.Sorted(maps.Keys(d.records)) {
		lines = append(lines, d.records[key]...)
	}
	return lines
}

// Rename returns lines of one tenant as those of another.
func Rename(lines []byte, from, to string) []byte {
	renamed := make([]byte, 0, len(lines)+len(lines)/16)
	for line := range bytes.Lines(lines) {
		renamed = append(append(append(renamed, opening...), to...), line[len(opening)+len(from):]...)
	}
	return renamed
}
