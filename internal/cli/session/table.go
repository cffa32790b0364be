package session

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Table prints rows as columns, or each row's value as JSON.
type Table struct {
	*Terminal
	columns *tabwriter.Writer
	heading []string
	Rows    int
}

// rowsAligned bounds the rows that wait in memory for their columns' widths.
const rowsAligned = 1000

func (t *Terminal) Table(heading ...string) *Table {
	return &Table{Terminal: t, columns: tabwriter.NewWriter(t.Out, 0, 0, 2, ' ', 0), heading: heading}
}

func (t *Table) Row(value any, cells ...any) {
	t.Rows++
	if t.JSON {
		t.Result(value, "")
		return
	}
	if t.Rows == 1 {
		fmt.Fprintln(t.columns, strings.Join(t.heading, "\t"))
	}
	texts := make([]string, len(cells))
	for i, cell := range cells {
		switch cell := cell.(type) {
		case pb.Region:
			texts[i] = cell.Name()
		default:
			texts[i] = cmp.Or(fmt.Sprint(cell), "-")
		}
	}
	fmt.Fprintln(t.columns, strings.Join(texts, "\t"))
	if t.Rows%rowsAligned == 0 {
		_ = t.columns.Flush()
	}
}

// End prints the rows that there are, even if err cut them short, and returns err.
func (t *Table) End(ifEmpty string, err error) error {
	if t.Rows == 0 && err == nil && !t.JSON {
		t.Note("%s", ifEmpty)
	}
	return cmp.Or(err, t.columns.Flush(), t.Flush())
}
