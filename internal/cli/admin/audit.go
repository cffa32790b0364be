package admin

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func AuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Show who did what, in both regions, oldest first",
		Long: `Each region records moves, failovers, failbacks, vouching, and changes to nodes, credentials and quotas. Who
replayed or discarded a stranded write is on that write: see "homeport stranded show".`,
		Example: "  homeport audit\n  homeport audit --limit 1000 --json",
		Args:    cobra.NoArgs,
	}
	limit := command.Flags().Uint("limit", 50, "how many of each region's latest records")
	return session.Remote(command, func(s *session.Session, _ []string) error {
		answers := session.AskEach(s, func(c *client.Client, ctx context.Context) (records []*pb.AuditRecord, _ error) {
			for record, err := range c.Audit(ctx) {
				if err != nil {
					return nil, err
				}
				if uint(len(records)) == *limit {
					break
				}
				records = append(records, record)
			}
			slices.Reverse(records)
			return records, nil
		})
		table := s.Table("WHEN", "REGION", "WHO", "ACTION", "DETAIL")
		for _, item := range session.InTimeOrder(answers, (*pb.AuditRecord).GetUnixMs) {
			r := item.Value
			table.Row(session.OfRegion(item.Region, r), session.Moment(r.UnixMs), item.Region, r.Actor, r.Action, r.Detail)
		}
		return table.End("Nothing has been recorded.", session.Failures(answers))
	})
}
