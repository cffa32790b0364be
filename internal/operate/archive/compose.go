package archive

import (
	"io"
	"time"

	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Composer writes a backup of tenants that do not come from a cluster.
type Composer struct {
	out   *output
	lines []byte
}

// Compose makes a backup of what fill gives, which Check and Restore take like any other.
func Compose(file io.Writer, taken time.Time, fill func(*Composer) error) error {
	return sealed(file, taken, func(out *output) error {
		c := &Composer{out: out}
		if err := fill(c); err != nil {
			return err
		}
		return c.flush()
	})
}

// Tenant begins one. Its records follow, in the order of their keys.
func (c *Composer) Tenant(t *pb.Tenant, at snapshot.Point) error { return c.Line(ownLine(t, at, true)) }

// Line takes a record's line, as AppendRecords made it.
func (c *Composer) Line(line []byte) error {
	c.lines = append(c.lines, line...)
	if len(c.lines) < partBytes {
		return nil
	}
	return c.flush()
}

func (c *Composer) flush() error {
	err := c.out.write(part{lines: c.lines}.compressed())
	c.lines = c.lines[:0]
	return err
}

// AppendRecords appends the line of each put, as a backup has it.
func AppendRecords(b []byte, tenant string, puts []*pb.Op) []byte {
	return appendRecords(b, tenant, puts)
}

// DocumentOf returns the document in a record's line.
func DocumentOf(line []byte) ([]byte, error) {
	l, err := parseLine(line)
	if err != nil {
		return nil, err
	}
	return l.Value, nil
}
