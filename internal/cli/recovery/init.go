package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func InitCommand() *cobra.Command {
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
	return session.Remote(command, func(s *session.Session, _ []string) error {
		founded, err := s.Client.Init(s.Ctx)
		if client.Code(err) == pb.Code_CODE_UNAVAILABLE && s.Ctx.Err() == nil {
			return errors.Join(err, unreachableNodes(s))
		}
		if err != nil {
			return err
		}
		result := map[string]bool{"founded": founded}
		if !founded {
			s.Result(result, "The cluster exists already; nothing was changed. If it waits, see `homeport recover`.")
			return nil
		}
		if err := awaitFirstLease(s); err != nil {
			return err
		}
		s.Result(result, "The cluster is founded, and both regions take writes.")
		return nil
	})
}

// unreachableNodes names the nodes of the cluster's file that take no connection. A region that lacks a founder has no
// directory yet, and so cannot say which it lacks.
func unreachableNodes(s *session.Session) error {
	failed := make([]error, len(s.Nodes))
	dialer := net.Dialer{Timeout: session.RegionTimeout}
	var dialing sync.WaitGroup
	for i, node := range s.Nodes {
		dialing.Go(func() {
			connection, err := dialer.DialContext(s.Ctx, "tcp", node.GRPC)
			if err != nil {
				failed[i] = fmt.Errorf("%s cannot be reached: %w", cmp.Or(node.Name, "a node"), err)
				return
			}
			_ = connection.Close()
		})
	}
	dialing.Wait()
	return errors.Join(failed...)
}

func awaitFirstLease(s *session.Session) error {
	ctx, cancel := context.WithTimeout(s.Ctx, time.Minute)
	defer cancel()
	for {
		regions, err := readBothRegions(s)
		if err != nil || regions.ShardsWritable() {
			return err
		}
		if !clock.Sleep(ctx, lookEvery) {
			return fmt.Errorf("the cluster is founded, but takes no writes yet:%s", listAlarms(regions))
		}
	}
}
