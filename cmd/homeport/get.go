package main

import (
	"bytes"
	"cmp"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
)

func getCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get TENANT KEY...",
		Short: "Print a record, or several as of one moment",
		Long: `Prints the document, with exactly its bytes unless that is to a terminal; --json adds its ETag and a
token. A read may be a moment old, unless --after gives it the token of a write.
With several keys it prints a row for each, and all are as of one write of the tenant.`,
		Example: `  homeport get acme order-1
  homeport get acme order-1 stock:a stock:b --json
  homeport get acme order-1 --region west --after "$(homeport put acme order-1 '{"crates": 12}')"`,
		Args:              cobra.MinimumNArgs(2),
		ValidArgsFunction: completeTenant,
	}
	after := afterFlag(command)
	return remote(command, func(s *session, args []string) error {
		var options []client.ReadOption
		if *after != "" {
			options = append(options, client.After(*after))
		}
		if len(args) > 2 {
			return s.printMany(args[0], args[1:], options)
		}
		record, err := s.client.Get(s.ctx, args[0], args[1], options...)
		switch {
		case err != nil:
		case s.json || isTerminal(command.OutOrStdout()):
			s.result(record, "%s", bytes.TrimSuffix(record.Value, []byte("\n")))
		default:
			_, err = s.out.Write(record.Value) // A line break would make another document of it, for a put that reads this.
		}
		return err
	})
}

func (s *session) printMany(tenant string, keys []string, options []client.ReadOption) error {
	read, err := s.client.GetMany(s.ctx, tenant, keys, options...)
	table := s.table("KEY", "DOCUMENT")
	for _, record := range read.GetItems() {
		table.row(record, record.Key, cmp.Or(oneLine(record.Value), "(no record)"))
	}
	return table.end("", err)
}

func isTerminal(w io.Writer) bool {
	file, is := w.(*os.File)
	if !is {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

func afterFlag(command *cobra.Command) *string {
	return command.Flags().String("after", "", "read at or after the write with this `token`")
}
