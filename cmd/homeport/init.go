package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/system/clock"
)

func initCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Found a new cluster, once all its founders are up",
		Long: `Nodes on empty disks cannot tell a new cluster from one whose disks are missing, so they wait for this.
It founds both regions, and waits until they take writes. It needs the bootstrap token.

Once a cluster exists it changes nothing. It is never a way to recover one: see "homeport recover".
Do not put it in a script that runs at every start.`,
		Example: "  homeport init",
		Args:    cobra.NoArgs,
	}
	return remote(command, func(s *session, _ []string) error {
		founded, err := s.client.Init(s.ctx)
		if err != nil {
			return err
		}
		result := map[string]bool{"founded": founded}
		if !founded {
			s.result(result, "The cluster exists already; nothing was changed. If it waits, see `homeport recover`.")
			return nil
		}
		if err := awaitFirstLease(s); err != nil {
			return err
		}
		s.result(result, "The cluster is founded, and both regions take writes.")
		return nil
	})
}

func awaitFirstLease(s *session) error {
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	for {
		regions, err := readBothRegions(s)
		if err != nil || regions.Writable() {
			return err
		}
		if !clock.Sleep(ctx, lookEvery) {
			return fmt.Errorf("the cluster is founded, but takes no writes yet:%s", listAlarms(regions))
		}
	}
}
