package main

import (
	"bytes"
	"context"
	"errors"
	"slices"
)

// measureCommands imports, exports and backs up a dataset, and restores it into another cluster. Each needs the one
// before, so all four run if any is chosen.
func measureCommands(ctx context.Context, binary string, data *dataset) error {
	isChosen := func(command string) bool { return chosen.MatchString(command + " " + data.name) }
	if !slices.ContainsFunc([]string{"import", "export", "backup", "restore"}, isChosen) {
		return nil
	}
	var backup []byte
	lines := data.lines()
	err := withCluster(ctx, binary, func(c *cluster) error {
		if _, err := c.timeCommand(ctx, data, lines, "import"); err != nil {
			return err
		}
		exported, err := c.timeCommand(ctx, data, nil, "export")
		if err != nil {
			return err
		}
		backup, err = c.timeCommand(ctx, data, nil, "backup", "-")
		return errors.Join(err, sameRecords(exported, lines))
	})
	if err != nil {
		return err
	}
	return withCluster(ctx, binary, func(c *cluster) error {
		if _, err := c.timeCommand(ctx, data, backup, "restore", "-", "--yes"); err != nil {
			return err
		}
		exported, err := c.homeport(ctx, nil, "export")
		return errors.Join(err, sameRecords(exported, lines))
	})
}

func (c *cluster) timeCommand(ctx context.Context, data *dataset, input []byte, args ...string) ([]byte, error) {
	var output []byte
	err := c.row(args[0]+" "+data.name, func() (_ tally, err error) {
		output, err = c.homeport(ctx, input, args...)
		return tally{served: int64(data.records())}, err
	})
	return output, err
}

// sameRecords leaves out the tenants' own lines, to which an export adds their epochs.
func sameRecords(exported, imported []byte) error {
	records := func(text []byte) [][]byte {
		isTenant := func(line []byte) bool { return !bytes.Contains(line, []byte(`,"key":`)) }
		return slices.DeleteFunc(slices.SortedFunc(bytes.Lines(text), bytes.Compare), isTenant)
	}
	if !slices.EqualFunc(records(exported), records(imported), bytes.Equal) {
		return errors.New("the cluster does not hold what was imported")
	}
	return nil
}
