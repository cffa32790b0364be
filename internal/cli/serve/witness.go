package serve

import (
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/node"
)

func WitnessCommand() *cobra.Command {
	var c node.WitnessConfig
	command := &cobra.Command{
		Use:   "witness",
		Short: "Run the witness, which tells a cut link from a dead region",
		Long: `Runs the witness until SIGTERM or Ctrl-C. It belongs at a third site, holds no tenant's data, and
keeps one small file, which needs no backup. The regions call it, so it needs no address but its own.`,
		Example: `  homeport witness --config /etc/homeport/witness.yaml
  homeport witness --peer 10.0.3.10:7102 --http 10.0.3.10:7100 --certs certs/witness \
    --data /var/lib/homeport-witness`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return node.RunWitness(command.Context(), c) },
	}
	processFlags(command, &c.Common, "witness")
	// With this, a witness that restarts still refuses machines that a region has left. Off, since no folder can be
	// assumed. Always set it. It costs one sync for each power loss of a region.
	// See journal/decisions/who-confirms-a-directory.md.
	command.Flags().StringVar(&c.Data, "data", "",
		"the folder for its list of the regions' retired histories; without one, a restart forgets them")
	return command
}
