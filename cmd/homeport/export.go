package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"
)

func exportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [TENANT...]",
		Short: "Print tenants and their records as JSON lines",
		Long: `Prints the named tenants, or all, in the form that "homeport import" reads. Each is as it was after one
of its writes, even while it is being written.`,
		Example:           "  homeport export acme > acme.jsonl\n  homeport export | gzip > all.jsonl.gz",
		Args:              cobra.ArbitraryArgs,
		ValidArgsFunction: completeTenants,
	}
	return remote(command, func(s *session, tenants []string) error {
		cluster, err := s.source()
		if err != nil {
			return err
		}
		totals, err := cluster.Export(s.ctx, s.out, tenants)
		err = cmp.Or(err, s.flush())
		if err != nil {
			return fmt.Errorf("the export is incomplete: %w", err)
		}
		s.note("Exported %s.", describeTotals(totals))
		return nil
	})
}
