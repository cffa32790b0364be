package data

import (
	"cmp"
	"math"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func ListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list TENANT [PREFIX]",
		Short: "List a tenant's records in the order of their keys, or of an index",
		Long: `Long documents are cut short, except with --json. With --index, --eq gives the values of the index's first
fields, and --start and --end are JSON values of the next.`,
		Example: "  homeport list acme\n  homeport list acme order- --json\n" +
			"  homeport list acme --start order-100 --end order-200 --reverse --limit 20\n" +
			`  homeport list acme --index by-status --eq '["open"]' --reverse --limit 50`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: session.CompleteTenant,
	}
	after, latest := afterFlag(command), latestFlag(command)
	snapshot := command.Flags().Bool("snapshot", false, "show all the records as of one write")
	start := command.Flags().String("start", "", "only this `key` and greater ones")
	end := command.Flags().String("end", "", "only those less than this `key`")
	index := command.Flags().String("index", "", "list the records of the index of this `name`")
	eq := command.Flags().String("eq", "", "a JSON `array` of the values of the index's first fields")
	reverse := command.Flags().Bool("reverse", false, "the greatest key first")
	limit := command.Flags().Uint("limit", 0, "stop after this many; 0 for all")
	return session.Remote(command, func(s *session.Session, args []string) error {
		request := &pb.ListRequest{
			Tenant: args[0], After: pb.NilIfEmpty(*after), Start: pb.NilIfEmpty(*start), End: pb.NilIfEmpty(*end), Reverse: *reverse,
			Latest: *latest, Snapshot: *snapshot, Index: pb.NilIfEmpty(*index), Eq: pb.NilIfEmpty(*eq),
		}
		if len(args) == 2 {
			request.Prefix = args[1]
		}
		table := s.Table("KEY", "DOCUMENT")
		left := cmp.Or(*limit, math.MaxUint)
		for {
			request.Limit = uint32(min(left, limits.PageItems))
			page, err := s.Client.List(s.Ctx, request)
			for _, record := range page.GetItems() {
				table.Row(record, pb.PrintableKey(record.Key), glimpse(record.Value))
			}
			left -= uint(len(page.GetItems()))
			if page.GetNext() == "" || left == 0 {
				return table.End("There are no such records.", err)
			}
			request.Cursor, request.After = page.Next, pb.NilIfEmpty(page.Token)
		}
	})
}

// glimpse returns as much of a document as fits a column.
func glimpse(document []byte) string {
	const width = 80
	if text := []rune(session.OneLine(document)); len(text) > width {
		return string(text[:width-3]) + "..."
	}
	return session.OneLine(document)
}
