package admin

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/system/memory"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TenantCommand() *cobra.Command {
	return session.Parent(&cobra.Command{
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
	home := session.RequiredRegionFlag(command, "home", "the region that is to take their writes")
	key := command.Flags().String("idempotency-key", "",
		"a `name` for the creation; if a takeover undoes it, a repeat under that name makes the same tenant")
	return session.Remote(command, func(s *session.Session, names []string) error {
		var options []client.WriteOption
		if *key != "" {
			options = append(options, client.IdempotencyKey(*key))
		}
		for _, name := range names {
			made, err := s.Client.CreateTenant(s.Ctx, name, *home, options...)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			verb := "exists"
			if made.Created {
				verb = "is created"
			}
			s.Result(made.Tenant, "%s %s: %s owns it, in epoch %d.", name, verb, made.Tenant.Owner.Name(), made.Tenant.Epoch)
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
	owner := session.RegionFlag(command, "owner", "only those that this region owns")
	// Off, since a list should be whole. Give it to see what a failback would move. Gain not measured; no journal entry.
	away := command.Flags().Bool("away", false, "only those whose owner is not their home")
	return session.Remote(command, func(s *session.Session, _ []string) error {
		table := s.Table("TENANT", "HOME", "OWNER", "EPOCH", "SEQ", "RECORDS", "SIZE", "QUOTA")
		for t, err := range s.Client.Tenants(s.Ctx, *owner) {
			if err != nil {
				return table.End("", err)
			}
			if !*away || t.Home != t.Owner {
				table.Row(t, t.Name, t.Home, t.Owner, t.Epoch, t.Seq, t.Records, humanize.IBytes(t.Bytes), quota(t))
			}
		}
		return table.End("There are no such tenants.", nil)
	})
}

func tenantShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "show NAME",
		Short:             "Show a tenant as each region knows it, and its epochs",
		Example:           "  homeport tenant show acme",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: session.CompleteTenant,
	}
	return session.Remote(command, func(s *session.Session, args []string) error {
		answers := session.AskEach(s, func(c *client.Client, ctx context.Context) (*pb.Tenant, error) { return c.Tenant(ctx, args[0]) })
		table := s.Table("SEEN FROM", "HOME", "OWNER", "EPOCH", "SEQ", "RECORDS", "SIZE", "QUOTA", "SHARD")
		var latest *pb.Tenant
		for _, a := range answers {
			if t := a.Value; t != nil {
				table.Row(session.OfRegion(a.Region, t), a.Region, t.Home, t.Owner, t.Epoch, t.Seq, t.Records, humanize.IBytes(t.Bytes), quota(t), t.Shard)
				if t.Epoch > latest.GetEpoch() {
					latest = t
				}
			}
		}
		if err := table.End("", nil); err != nil || latest == nil {
			return cmp.Or(err, session.Failures(answers))
		}
		if err := session.Failures(answers); err != nil {
			s.Note("%v", err)
		}
		s.Say("")
		if s.JSON {
			return nil
		}
		table = s.Table("EPOCH", "OWNER", "AFTER SEQ", "SINCE", "CAUSE")
		for _, e := range latest.History {
			table.Row(e, e.Epoch, e.Owner, e.AfterSeq, session.Moment(e.UnixMs), e.Cause)
		}
		return table.End("", nil)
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
		ValidArgsFunction: session.CompleteTenant,
	}
	return session.Remote(command, func(s *session.Session, args []string) error {
		var maxBytes *uint64
		if args[1] != "none" {
			var size memory.Bytes
			err := size.Set(args[1])
			if err != nil {
				return fmt.Errorf(`%q is neither a size, such as 500MiB, nor "none"`, args[1])
			}
			maxBytes = new(uint64(size))
		}
		t, err := s.Client.SetQuota(s.Ctx, args[0], maxBytes)
		if err == nil {
			s.Result(t, "%s holds %s, and its quota is %s.", t.Name, humanize.IBytes(t.Bytes), quota(t))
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
