package data

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func IndexCommand() *cobra.Command {
	return session.Parent(&cobra.Command{
		Use:   "index",
		Short: "Create, list and delete indexes",
		Long:  `An index finds a tenant's records by their fields. Read one with "homeport list --index".`,
	}, indexCreateCommand(), indexListCommand(), indexDeleteCommand())
}

func indexCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create TENANT|--all-tenants NAME --field POINTER...",
		Short: "Define an index, and wait until it is built; safe to repeat",
		Long: `Writes go on while it is built, and the building goes on if this command is stopped. --all-tenants
covers the tenants that exist now. Give later ones their indexes as they are created.`,
		Example: "  homeport index create acme by-status --prefix order: --field /status --field /placed\n" +
			"  homeport index create --all-tenants by-email --prefix buyer: --field /email --unique\n" +
			"  homeport index create acme carts --prefix cart: --field /until --expire",
		ValidArgsFunction: session.CompleteTenant,
	}
	definition := &pb.IndexDefinition{}
	command.Flags().StringVar(&definition.Prefix, "prefix", "", "index only the keys that start with this `text`")
	command.Flags().StringArrayVar(&definition.Fields, "field", nil, "a JSON `pointer`, such as /status; give up to four, in order")
	command.Flags().BoolVar(&definition.Unique, "unique", false, "refuse a write that gives two records the same values")
	command.Flags().BoolVar(&definition.Expire, "expire", false, "take the field's numbers as Unix seconds, and delete each record after its time")
	_ = command.MarkFlagRequired("field") // The flag exists.
	return forIndexes(command, "ready", func(s *session.Session, tenant, name string) (*pb.Index, error) {
		put, err := s.Client.PutIndex(s.Ctx, tenant, name, definition)
		if err != nil || put.Index.State == pb.IndexReady {
			return put.GetIndex(), err
		}
		return s.Client.AwaitIndex(s.Ctx, tenant, name)
	})
}

func indexDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "delete TENANT|--all-tenants NAME",
		Short:             "Delete an index, whether or not it exists; its records stay",
		Example:           "  homeport index delete acme by-status",
		ValidArgsFunction: session.CompleteTenant,
	}
	return forIndexes(command, "deleted", func(s *session.Session, tenant, name string) (*pb.Index, error) {
		return &pb.Index{Name: name}, s.Client.DeleteIndex(s.Ctx, tenant, name)
	})
}

// tenantsAtOnce is how many wait for the other region together.
const tenantsAtOnce = 64

// forIndexes makes a command change the index of one tenant, or of all. A tenant that fails does not stop the others.
func forIndexes(command *cobra.Command, outcome string, change func(s *session.Session, tenant, name string) (*pb.Index, error)) *cobra.Command {
	all := command.Flags().Bool("all-tenants", false, "do so for every tenant")
	command.Args = func(command *cobra.Command, args []string) error {
		if *all {
			return cobra.ExactArgs(1)(command, args)
		}
		return cobra.ExactArgs(2)(command, args)
	}
	return session.Remote(command, func(s *session.Session, args []string) error {
		name := args[len(args)-1]
		if !*all {
			x, err := change(s, args[0], name)
			if err == nil {
				s.Result(x, "The index %s of %s is %s.", name, args[0], outcome)
			}
			return err
		}
		var tenants []string
		for t, err := range s.Client.Tenants(s.Ctx, 0) {
			if err != nil {
				return err
			}
			tenants = append(tenants, t.Name)
		}
		failures := make([]error, len(tenants))
		var working errgroup.Group
		working.SetLimit(tenantsAtOnce)
		for i, tenant := range tenants {
			working.Go(func() error {
				if _, err := change(s, tenant, name); err != nil && !errors.Is(err, client.ErrTenantNotFound) {
					failures[i] = fmt.Errorf("%s: %w", tenant, err)
				}
				return nil
			})
		}
		_ = working.Wait() // Failures are noted above.
		if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
			const mostShown = 10
			return fmt.Errorf("it failed for %d of %d tenants; mend the causes, and run it again:\n%w",
				len(failures), len(tenants), errors.Join(failures[:min(len(failures), mostShown)]...))
		}
		s.Result(&pb.Done{}, "The index %s of all %d tenants is %s.", name, len(tenants), outcome)
		return nil
	})
}

func indexListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "list TENANT",
		Short:             "List a tenant's indexes",
		Example:           "  homeport index list acme",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: session.CompleteTenant,
	}
	return session.Remote(command, func(s *session.Session, args []string) error {
		t, err := s.Client.Tenant(s.Ctx, args[0])
		table := s.Table("NAME", "PREFIX", "FIELDS", "UNIQUE", "EXPIRE", "STATE")
		for _, x := range t.GetIndexes() {
			state := x.State
			if x.State == pb.IndexFailed {
				state = pb.WithPrintableKeys(fmt.Sprintf("failed: %s %q", x.Detail, x.Keys))
			}
			table.Row(x, x.Name, pb.PrintableKey(x.Prefix), pb.PrintableKey(strings.Join(x.Fields, " ")), x.Unique, x.Expire, state)
		}
		return table.End("It has no indexes.", err)
	})
}
