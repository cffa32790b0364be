package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func auditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Show who did what, in both regions, oldest first",
		Long: `Each region records moves, failovers, failbacks, vouching, and changes to nodes, credentials and quotas. Who
replayed or discarded a stranded write is on that write: see "homeport stranded show".`,
		Example: "  homeport audit\n  homeport audit --limit 1000 --json",
		Args:    cobra.NoArgs,
	}
	limit := command.Flags().Uint("limit", 50, "how many of each region's latest records")
	return remote(command, func(s *session, _ []string) error {
		answers := askEach(s, func(c *client.Client, ctx context.Context) (records []*pb.AuditRecord, _ error) {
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
		table := s.table("WHEN", "REGION", "WHO", "ACTION", "DETAIL")
		for _, item := range inTimeOrder(answers, (*pb.AuditRecord).GetUnixMs) {
			r := item.value
			table.row(ofRegion(item.region, r), moment(r.UnixMs), item.region, r.Actor, r.Action, r.Detail)
		}
		return table.end("Nothing has been recorded.", failures(answers))
	})
}
