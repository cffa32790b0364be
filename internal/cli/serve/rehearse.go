package serve

import (
	"fmt"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/system/osfs"
)

func RehearseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rehearse NAME FOLDER...",
		Short: "Rename copies of data folders, so that a rehearsal can run on them",
		Long: `Gives each data folder to the cluster NAME. Run it on the copies, before you start a node on them. Then
start the rehearsal's nodes and witness with --cluster NAME, and with certificates made for that name.

The cluster that the copies came from refuses them from then on, and that cannot be undone. Otherwise a
region could be put on them by mistake, and bring back writes that no real client made.`,
		Example: "  homeport rehearse tidewell-drill /mnt/copies/east-0 /mnt/copies/east-1",
		Args:    cobra.MinimumNArgs(2),
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		cluster, folders := args[0], args[1:]
		if err := certs.CheckName(cluster); err != nil {
			return fmt.Errorf("the cluster's name: %w", err)
		}
		for _, dir := range folders {
			if err := folder.RenameCopy(osfs.FS{}, dir, cluster); err != nil {
				return err
			}
			if _, err := fmt.Fprintf(command.OutOrStdout(), "%s belongs to cluster %s\n", dir, cluster); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
