package main

import "github.com/spf13/cobra"

func failbackCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "failback --to REGION",
		Short: "Move a region's tenants home after a failover, stranding nothing",
		Long: `A planned move of every tenant whose home is that region and whose owner is the other. It is refused,
and changes nothing, until the region has rejoined and caught up. It is safe to repeat.`,
		Example: "  homeport status --wait 5m && homeport failback --to east",
		Args:    cobra.NoArgs,
	}
	to := requiredRegionFlag(command, "to", "the region that is back")
	return remote(command, func(s *session, _ []string) error {
		operation, err := s.client.Failback(s.ctx, *to)
		operation, err = follow(s, operation, err)
		if err != nil {
			return err
		}
		s.result(operation, "Moved %s home to %s.", count(operation.Total, "tenant"), to.Name())
		return nil
	})
}
