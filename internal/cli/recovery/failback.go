package recovery

import (
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
)

func FailbackCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "failback --to REGION",
		Short: "Move a region's tenants home after a failover, stranding nothing",
		Long: `A planned move of every tenant whose home is that region and whose owner is the other. It is refused,
and changes nothing, until the region has rejoined and caught up. It is safe to repeat.`,
		Example: "  homeport status --wait 5m && homeport failback --to east",
		Args:    cobra.NoArgs,
	}
	to := session.RequiredRegionFlag(command, "to", "the region that is back")
	return session.Remote(command, func(s *session.Session, _ []string) error {
		operation, err := s.Client.Failback(s.Ctx, *to)
		operation, err = session.Follow(s, operation, err)
		if err != nil {
			return err
		}
		s.Result(operation, "Moved %s home to %s.", session.Count(operation.Total, "tenant"), to.Name())
		return nil
	})
}
