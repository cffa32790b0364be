package admin

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func MoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move TENANT... --to REGION",
		Short: "Give tenants a new home and owner, stranding nothing",
		Long: `Each tenant's writes pause for about one round trip, and go on under a new epoch. A move is refused,
and changes nothing, unless the target is reachable and nearly caught up. It is safe to repeat.
For "-", the names are read from standard input.`,
		Example:           "  homeport move acme --to west\n  homeport move - --to west < tenants.txt",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: session.CompleteTenants,
	}
	to := session.RequiredRegionFlag(command, "to", "their new home")
	return session.Remote(command, func(s *session.Session, names []string) error {
		if slices.Equal(names, []string{"-"}) {
			text, err := io.ReadAll(s.In)
			names = strings.Fields(string(text))
			if err != nil || len(names) == 0 {
				return errors.Join(err, errors.New("standard input names no tenant"))
			}
		}
		owned, err := byOwner(s, names)
		if err != nil {
			return err
		}
		// Only its owner can move a tenant, even if just its home changes.
		for _, owner := range []pb.Region{to.Other(), *to} {
			if len(owned[owner]) == 0 {
				continue
			}
			operation, err := s.Client.In(owner).Move(s.Ctx, *to, owned[owner]...)
			operation, err = session.Follow(s, operation, err)
			if err != nil {
				return err
			}
			if owner == *to {
				s.Result(operation, "%s already owned %s, and is their home.", to.Name(), session.Count(operation.Total, "tenant"))
			} else {
				s.Result(operation, "Moved %s to %s.", session.Count(operation.Total, "tenant"), to.Name())
			}
		}
		return nil
	})
}

func byOwner(s *session.Session, names []string) (map[pb.Region][]string, error) {
	owners := make([]pb.Region, len(names))
	asking, ctx := errgroup.WithContext(s.Ctx)
	asking.SetLimit(256)
	for i, name := range names {
		asking.Go(func() error {
			tenant, err := s.Client.Tenant(ctx, name)
			owners[i] = tenant.GetOwner()
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, fmt.Errorf("nothing was moved: %w", err)
	}
	owned := map[pb.Region][]string{}
	for i, owner := range owners {
		owned[owner] = append(owned[owner], names[i])
	}
	return owned, nil
}
