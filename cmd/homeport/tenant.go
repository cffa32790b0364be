package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/system/memory"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func tenantCommand() *cobra.Command {
	return parent(&cobra.Command{
		Use:   "tenant",
		Short: "Create, list, look at and delete tenants, and set their quotas",
		Long: `A tenant's home is where it belongs, and its owner the region that takes its writes now. Its epoch
rises with each change of owner, and its seq counts its writes.`,
	}, tenantCreateCommand(), tenantListCommand(), tenantShowCommand(), tenantQuotaCommand(), tenantDeleteCommand())
}

func tenantCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME... --home REGION",
		Short:   "Create tenants; safe to repeat",
		Example: "  homeport tenant create acme --home east",
		Args:    cobra.MinimumNArgs(1),
	}
	home := requiredRegionFlag(command, "home", "the region that is to take their writes")
	key := command.Flags().String("idempotency-key", "",
		"a `name` for the creation; if a takeover undoes it, a repeat under that name makes the same tenant")
	return remote(command, func(s *session, names []string) error {
		var options []client.WriteOption
		if *key != "" {
			options = append(options, client.IdempotencyKey(*key))
		}
		for _, name := range names {
			made, err := s.client.CreateTenant(s.ctx, name, *home, options...)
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
	// Off, since a list should be whole. Give it to see what a failback would move. Gain not measured; no journal entry.
	away := command.Flags().Bool("away", false, "only those whose owner is not their home")
	return remote(command, func(s *session, _ []string) error {
		table := s.table("TENANT", "HOME", "OWNER", "EPOCH", "SEQ", "RECORDS", "SIZE", "QUOTA")
		for t, err := range s.client.Tenants(s.ctx, *owner) {
			if err != nil {
				return table.end("", err)
			}
			if !*away || t.Home != t.Owner {
				table.row(t, t.Name, t.Home, t.Owner, t.Epoch, t.Seq, t.Records, humanize.IBytes(t.Bytes), quota(t))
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
		table := s.table("SEEN FROM", "HOME", "OWNER", "EPOCH", "SEQ", "RECORDS", "SIZE", "QUOTA", "SHARD")
		var latest *pb.Tenant
		for _, a := range answers {
			if t := a.value; t != nil {
				table.row(ofRegion(a.region, t), a.region, t.Home, t.Owner, t.Epoch, t.Seq, t.Records, humanize.IBytes(t.Bytes), quota(t), t.Shard)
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

func tenantQuotaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "quota NAME SIZE|none",
		Short: "Limit what a tenant may hold",
		Long: `A write that would take the tenant's keys and documents past its quota is refused. Nothing is removed if
it holds more already, and deletes are never refused. "none" leaves it the nodes' default-quota, if they have one.`,
		Example:           "  homeport tenant quota acme 500MiB\n  homeport tenant quota acme none",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeTenant,
	}
	return remote(command, func(s *session, args []string) error {
		var maxBytes *uint64
		if args[1] != "none" {
			var size memory.Bytes
			err := size.Set(args[1])
			if err != nil {
				return fmt.Errorf(`%q is neither a size, such as 500MiB, nor "none"`, args[1])
			}
			maxBytes = new(uint64(size))
		}
		t, err := s.client.SetQuota(s.ctx, args[0], maxBytes)
		if err == nil {
			s.result(t, "%s holds %s, and its quota is %s.", t.Name, humanize.IBytes(t.Bytes), quota(t))
		}
		return err
	})
}

func quota(t *pb.Tenant) string {
	if t.MaxBytes == nil {
		return "none"
	}
	return humanize.IBytes(*t.MaxBytes)
}
