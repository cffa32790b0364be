package main

import (
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/node"
)

func witnessCommand() *cobra.Command {
	var c node.Common
	command := &cobra.Command{
		Use:   "witness",
		Short: "Run the witness, which tells a cut link from a dead region",
		Long: `Runs the witness until SIGTERM or Ctrl-C. It belongs at a third site, holds no data and needs no
disk. The regions call it, so it needs no address but its own.`,
		Example: `  homeport witness --config /etc/homeport/witness.yaml
  homeport witness --peer 10.0.3.10:7102 --http 10.0.3.10:7100 --certs certs/witness`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return node.RunWitness(command.Context(), c) },
	}
	processFlags(command, &c, "witness")
	return command
}
