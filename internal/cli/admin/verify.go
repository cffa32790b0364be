package admin

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/operate/verify"
)

func VerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the regions tenant by tenant, and name what differs",
		Long: `Has both regions scan their records, indexes, sequences, ownership and ledger. A tenant that is being written
is compared at one and the same write, so traffic need not stop. Its sequences and the rows of its indexes are
then left out, and the command counts such tenants. It fails if anything differs, as it
will while the link is cut or a backlog drains. The replicas within each region are compared too, and one
that differs is rebuilt. The command also fails if a replica is down, behind or damaged, and cannot be compared.
A shard that is too busy to answer is tried again, for as long as it has a leader in both regions.`,
		Example: "  homeport verify\n  homeport verify --json",
		Args:    cobra.NoArgs,
	}
	return session.Remote(command, func(s *session.Session, _ []string) error {
		if len(s.Regions) < 2 {
			return errors.New("verify needs both regions: leave out --region, and list both in the cluster's file")
		}
		progress := s.Progress()
		report, err := verify.Regions(s.Ctx, s.Client, func(done, shards int) {
			progress("%d of %s", done, session.Count(shards, "shard"))
		})
		if err != nil {
			return err
		}
		showVerified(s, report)
		return report.Verdict()
	})
}

func showVerified(s *session.Session, report *verify.Report) {
	tenants, records := session.Count(report.Tenants, "tenant"), session.Count(report.Records, "record")
	switch {
	case len(report.Differences) > 0:
		s.Result(report, "%s of %s differ:", session.Number(len(report.Differences)), tenants)
	case len(report.Unread) > 0:
		s.Result(report, "The replicas that could be read agree: %s, %s.", tenants, records)
	default:
		s.Result(report, "The regions are identical: %s, %s.", tenants, records)
	}
	for _, d := range report.Differences {
		s.Say("  %s: %s", cmp.Or(d.Tenant, "(no tenant)"), d.What)
	}
	if report.Busy > 0 {
		s.Say("The rows of indexes and the sequences were not compared for %s that had writes in flight.",
			session.Count(report.Busy, "tenant"))
	}
	if len(report.Unread) > 0 {
		s.Say("Replicas on %s were not compared, since they are down, behind or damaged.",
			strings.Join(report.Unread, ", "))
	}
}
