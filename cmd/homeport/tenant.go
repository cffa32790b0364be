package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func tenantCommand() *cobra.Command {
	return parent(&cobra.Command{
		Use:   "tenant",
		Short: "Create, list and look at tenants",
		Long: `A tenant's home is where it belongs, and its owner the region that takes its writes now. Its epoch
rises with each change of owner, and its seq counts its writes.`,
	}, tenantCreateCommand(), tenantListCommand(), tenantShowCommand())
}

func tenantCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME... --home REGION",
		Short:   "Create tenants; safe to repeat",
		Example: "  homeport tenant create acme --home east",
		Args:    cobra.MinimumNArgs(1),
	}
	home := requiredRegionFlag(command, "home", "the region that is to take their writes")
	return remote(command, func(s *session, names []string) error {
		for _, name := range names {
			made, err := s.client.CreateTenant(s.ctx, name, *home)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			verb := "exists"
			if made.Created {
				verb = "is created"
			}
			s.result(made.Tenant, "%s %s: %s owns it, in epoch %d.", name, verb, made.Tenant.Owner.Name(), made.Tenant.Epoch)
		}
		return nil
	})
}

func tenantListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List tenants, in no particular order",
		Example: "  homeport tenant list --owner west\n  homeport tenant list --away --json",
		Args:    cobra.NoArgs,
	}
	owner := regionFlag(command, "owner", "only those that this region owns")
	away := command.Flags().Bool("away", false, "only those whose owner is not their home")
	return remote(command, func(s *session, _ []string) error {
		table := s.table("TENANT", "HOME", "OWNER", "EPOCH", "SEQ")
		for t, err := range s.client.Tenants(s.ctx, *owner) {
			if err != nil {
				return table.end("", err)
			}
			if !*away || t.Home != t.Owner {
				table.row(t, t.Name, t.Home, t.Owner, t.Epoch, t.Seq)
			}
		}
		return table.end("There are no such tenants.", nil)
	})
}

func tenantShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "show NAME",
		Short:             "Show a tenant as each region knows it, and its epochs",
		Example:           "  homeport tenant show acme",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeTenant,
	}
	return remote(command, func(s *session, args []string) error {
		answers := askEach(s, func(c *client.Client, ctx context.Context) (*pb.Tenant, error) { return c.Tenant(ctx, args[0]) })
		table := s.table("SEEN FROM", "HOME", "OWNER", "EPOCH", "SEQ")
		var latest *pb.Tenant
		for _, a := range answers {
			if t := a.value; t != nil {
				table.row(ofRegion(a.region, t), a.region, t.Home, t.Owner, t.Epoch, t.Seq)
				if t.Epoch > latest.GetEpoch() {
					latest = t
				}
			}
		}
		if err := table.end("", nil); err != nil || latest == nil {
			return cmp.Or(err, failures(answers))
		}
		if err := failures(answers); err != nil {
			s.note("%v", err)
		}
		s.say("")
		if s.json {
			return nil
		}
		table = s.table("EPOCH", "OWNER", "AFTER SEQ", "SINCE", "CAUSE")
		for _, e := range latest.History {
			table.row(e, e.Epoch, e.Owner, e.AfterSeq, moment(e.UnixMs), e.Cause)
		}
		return table.end("", nil)
	})
}
