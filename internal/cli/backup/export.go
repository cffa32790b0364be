package backup

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
)

func ExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [TENANT...]",
		Short: "Print tenants and their records as JSON lines",
		Long: `Prints the named tenants, or all, in the form that "homeport import" reads. Each is as it was after one
of its writes, even while it is being written.`,
		Example:           "  homeport export acme > acme.jsonl\n  homeport export | gzip > all.jsonl.gz",
		Args:              cobra.ArbitraryArgs,
		ValidArgsFunction: session.CompleteTenants,
	}
	return session.Remote(command, func(s *session.Session, tenants []string) error {
		cluster, err := sourceCluster(s)
		if err != nil {
			return err
		}
		totals, err := cluster.Export(s.Ctx, s.Out, tenants)
		err = cmp.Or(err, s.Flush())
		if err != nil {
			return fmt.Errorf("the export is incomplete: %w", err)
		}
		s.Note("Exported %s.", describeTotals(totals))
		return nil
	})
}
