package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/operate/verify"
)

func verifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the regions tenant by tenant, and name what differs",
		Long: `Has both regions scan their records, ownership and ledger. A tenant that is being written is compared
at one and the same write, so traffic need not stop. The command fails if anything differs, as it
will while the link is cut or a backlog drains. Each shard's replicas within a region are compared too,
and one that differs is rebuilt.`,
		Example: "  homeport verify\n  homeport verify --json",
		Args:    cobra.NoArgs,
	}
	return remote(command, func(s *session, _ []string) error {
		if len(s.regions) < 2 {
			return errors.New("verify needs both regions: leave out --region, and list both in the cluster's file")
		}
		progress := s.progress()
		report, err := verify.Regions(s.ctx, s.client, func(done, shards int) {
			progress("%d of %s", done, count(shards, "shard"))
		})
		if err != nil {
			return err
		}
		if len(report.Unread) > 0 {
			defer s.say("Replicas on %s were not compared, since they are down, behind or damaged.",
				strings.Join(report.Unread, ", "))
		}
		if len(report.Differences) == 0 {
			s.result(report, "The regions are identical: %s, %s.", count(report.Tenants, "tenant"),
				count(report.Records, "record"))
			return nil
		}
		s.result(report, "%s of %s differ:", number(len(report.Differences)), count(report.Tenants, "tenant"))
		for _, d := range report.Differences {
			s.say("  %s: %s", cmp.Or(d.Tenant, "(no tenant)"), d.What)
		}
		if report.Apart != "" {
			return fmt.Errorf("the regions differ, as is to be expected while %s. Verify again after `homeport status --wait 10m`", report.Apart)
		}
		return errors.New("the regions differ although they had caught up. " +
			"If they still do on a second run, keep this output and the nodes' logs, and report it")
	})
}
