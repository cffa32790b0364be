package main

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// table prints rows as columns, or each row's value as JSON.
type table struct {
	*terminal
	columns *tabwriter.Writer
	heading []string
	rows    int
}

// rowsAligned bounds the rows that wait in memory for their columns' widths.
const rowsAligned = 1000

func (t *terminal) table(heading ...string) *table {
	return &table{terminal: t, columns: tabwriter.NewWriter(t.out, 0, 0, 2, ' ', 0), heading: heading}
}

func (t *table) row(value any, cells ...any) {
	t.rows++
	if t.json {
		t.result(value, "")
		return
	}
	if t.rows == 1 {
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
	if t.rows%rowsAligned == 0 {
		_ = t.columns.Flush()
	}
}

// end prints the rows that there are, even if err cut them short, and returns err.
func (t *table) end(ifEmpty string, err error) error {
	if t.rows == 0 && err == nil && !t.json {
		t.note("%s", ifEmpty)
	}
	return cmp.Or(err, t.columns.Flush(), t.flush())
}
