package data

import (
	"bytes"
	"cmp"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func GetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get TENANT KEY...",
		Short: "Print a record, or several as of one moment",
		Long: `Prints the document, with exactly its bytes unless that is to a terminal; --json adds its ETag and a
token. A read may be a moment old, unless it has --latest, or --after gives it the token of a write.
With several keys it prints a row for each, and all are as of one write of the tenant.`,
		Example: `  homeport get acme order-1
  homeport get acme order-1 stock:a stock:b --json
  homeport get acme order-1 --region west --after "$(homeport put acme order-1 '{"crates": 12}')"`,
		Args:              cobra.MinimumNArgs(2),
		ValidArgsFunction: session.CompleteTenant,
	}
	after, latest := afterFlag(command), latestFlag(command)
	return session.Remote(command, func(s *session.Session, args []string) error {
		var options []client.ReadOption
		if *after != "" {
			options = append(options, client.After(*after))
		}
		if *latest {
			options = append(options, client.Latest())
		}
		if len(args) > 2 {
			return printMany(s, args[0], args[1:], options)
		}
		record, err := s.Client.Get(s.Ctx, args[0], args[1], options...)
		switch {
		case err != nil:
		case s.JSON || isTerminal(command.OutOrStdout()):
			s.Result(record, "%s", bytes.TrimSuffix(record.Value, []byte("\n")))
		default:
			_, err = s.Out.Write(record.Value) // A line break would make another document of it, for a put that reads this.
		}
		return err
	})
}

func printMany(s *session.Session, tenant string, keys []string, options []client.ReadOption) error {
	read, err := s.Client.GetMany(s.Ctx, tenant, keys, options...)
	table := s.Table("KEY", "DOCUMENT")
	for _, record := range read.GetItems() {
		table.Row(record, pb.PrintableKey(record.Key), cmp.Or(session.OneLine(record.Value), "(no record)"))
	}
	return table.End("", err)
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

func latestFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("latest", false, "show every write that has been acknowledged, or fail")
}
