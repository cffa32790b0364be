package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func credentialCommand() *cobra.Command {
	return parent(&cobra.Command{
		Use:   "credential",
		Short: "Make, rotate and revoke bearer tokens",
		Long: `An admin may do everything, an application may use every tenant's data, and the role "tenant" may use
one tenant's. To run commands with a token other than that of the cluster's file, set HOMEPORT_TOKEN.`,
	}, credentialCreateCommand(), credentialListCommand(), credentialRotateCommand(), credentialRevokeCommand())
}

func credentialCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Make a token, and print it this once",
		Example: "  homeport credential create storefront --role application\n  homeport credential create acme-shop --role tenant --tenant acme",
		Args:    cobra.ExactArgs(1),
	}
	role := command.Flags().String("role", "application", "admin, application, reader or tenant")
	offer(command, "role", "admin", "application", "reader", "tenant")
	tenant := command.Flags().String("tenant", "", `the one tenant that the role "tenant" may use`)
	return remote(command, func(s *session, args []string) error {
		c, existing, err := findCredential(s, args[0])
		if err != nil {
			return err
		}
		if existing.GetRevoked() {
			return fmt.Errorf("the name %s was revoked, and cannot be used again; choose another", args[0])
		}
		if existing != nil {
			return fmt.Errorf("the name %s is taken; choose another, or see `homeport credential rotate`", args[0])
		}
		return issue(s, c, &pb.Credential{Name: args[0], Role: *role, Tenant: *tenant})
	})
}

func credentialRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rotate NAME",
		Short:   "Replace a token; the old one ends as the new one starts",
		Long:    "To let the two overlap, create a second name instead, and revoke the first when nothing uses it.",
		Example: "  homeport credential rotate storefront",
		Args:    cobra.ExactArgs(1),
	}
	yes := yesFlag(command)
	return remote(command, func(s *session, args []string) error {
		c, existing, err := findCredential(s, args[0])
		if err != nil {
			return err
		}
		if existing == nil {
			return fmt.Errorf("there is no credential %s; `homeport credential list` shows them", args[0])
		}
		s.note("Whatever uses %s's present token will be refused from now on.", args[0])
		if err := s.confirm(*yes, args[0]); err != nil {
			return err
		}
		return issue(s, c, existing)
	})
}

// findCredential returns the credential of that name, if any, and a region that has it, or else one that answers. It
// fails if the regions disagree on what the name may do, since a new token could then give its holder another's rights.
func findCredential(s *session, name string) (*client.Client, *pb.Credential, error) {
	lists, err := askForLists(s, (*client.Client).Credentials)
	if err != nil {
		return nil, nil, err
	}
	named := credentialsByName(lists)[name]
	if len(named) == 0 {
		return s.client.In(lists[0].region), nil, nil
	}
	first, last := named[0], named[len(named)-1]
	if !first.value.Revoked && !sameRights(first.value, last.value) {
		return nil, nil, fmt.Errorf("the regions have different credentials named %s; see `homeport credential list`, and choose one with --region", name)
	}
	return s.client.In(first.region), first.value, nil
}

// credentialsByName has what each region lists under a name. A revocation comes first, since it will prevail when the
// regions next meet.
func credentialsByName(lists []answer[[]*pb.Credential]) map[string][]answer[*pb.Credential] {
	byName := map[string][]answer[*pb.Credential]{}
	for _, list := range lists {
		for _, c := range list.value {
			at := len(byName[c.Name])
			if c.Revoked {
				at = 0
			}
			byName[c.Name] = slices.Insert(byName[c.Name], at, answer[*pb.Credential]{region: list.region, value: c})
		}
	}
	return byName
}

func sameRights(a, b *pb.Credential) bool {
	return a.Role == b.Role && a.Tenant == b.Tenant && a.TenantCreation == b.TenantCreation &&
		a.TenantFirstEpoch == b.TenantFirstEpoch
}

func issue(s *session, c *client.Client, credential *pb.Credential) error {
	secret, provisional, err := c.RotateCredential(s.ctx, credential.Name, credential.Role, credential.Tenant)
	result := map[string]any{"name": credential.Name, "secret": secret}
	if client.OutcomeUnknown(err) {
		result["outcome"] = "unknown"
		s.note("This token may be in force, in place of any old one. Keep it until the command has succeeded:")
		s.result(result, "%s", secret)
	}
	if err != nil {
		return err
	}
	markProvisional(s, result, provisional)
	s.note("This token is shown once, and cannot be recovered. The other region learns of it in a moment, or after a cut:")
	s.result(result, "%s", secret)
	return nil
}

// markProvisional says so, in a note and in the result, if only one region has recorded the end of a token.
func markProvisional(s *session, result map[string]any, provisional bool) {
	if provisional {
		result["provisional"] = true
		s.note("The end of any old token is provisional: the other region has not recorded it, and may honour that token until the link heals.")
	}
}

// revocationTimeout leaves a region time to wait out a node that has just fallen silent.
const revocationTimeout = 15 * time.Second

func credentialRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke NAME",
		Short:   "End a token for good, in both regions",
		Long:    "Each region is told directly, so this works during a cut. One that is down learns of it from the other.",
		Example: "  homeport credential revoke storefront",
		Args:    cobra.ExactArgs(1),
	}
	yes := yesFlag(command)
	return remote(command, func(s *session, args []string) error {
		name := args[0]
		s.note("Whatever uses %s will be refused from now on, and the name cannot be used again.", name)
		if err := s.confirm(*yes, name); err != nil {
			return err
		}
		return revoke(s, name)
	})
}

func revoke(s *session, name string) error {
	answers := askEachWithin(s, revocationTimeout, func(c *client.Client, ctx context.Context) (bool, error) {
		return c.EndCredential(ctx, name)
	})
	if slices.ContainsFunc(answers, func(a answer[bool]) bool { return a.err == nil && !a.value }) {
		// Both regions have recorded it. If it was the caller's own token, one may have done so before it was told.
		for i := range answers {
			if errors.Is(answers[i].err, client.ErrUnauthenticated) {
				answers[i].err = nil
			}
		}
	}
	inBoth := len(answers) == 2 && failures(answers) == nil
	for _, a := range answers {
		if a.err == nil {
			result := map[string]any{"region": a.region.Name(), "revoked": name}
			markProvisional(s, result, a.value && !inBoth)
			s.result(result, "%s is revoked in %s.", name, a.region.Name())
		}
	}
	return failures(answers)
}

func credentialListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the credentials, without their tokens",
		Example: "  homeport credential list",
		Args:    cobra.NoArgs,
	}
	return remote(command, func(s *session, _ []string) error {
		lists, err := askForLists(s, (*client.Client).Credentials)
		table, byName := s.table("NAME", "ROLE", "TENANT", "CREATED", "STATE"), credentialsByName(lists)
		for _, name := range slices.Sorted(maps.Keys(byName)) {
			listCredential(s, table, byName[name])
		}
		return table.end(noneIn(s, lists, "There are no credentials but the nodes' own admin token"), err)
	})
}

// listCredential gives a name one row, or two if each region has made or rotated it unknown to the other.
func listCredential(s *session, table *table, named []answer[*pb.Credential]) {
	first, last := named[0], named[len(named)-1]
	oneToken := sameRights(first.value, last.value) && first.value.CreatedUnixMs == last.value.CreatedUnixMs
	if oneToken {
		named = named[:1]
	}
	agreed := first.value.Revoked == last.value.Revoked && (oneToken || first.value.Revoked)
	switch {
	case agreed:
	case first.value.Revoked:
		s.note("%s has not heard that %s is revoked, and may honour its token until the link heals. `homeport credential revoke %[2]s` tells it now.", last.region.Name(), first.value.Name)
	default:
		s.note("The regions honour different tokens named %s. Once the link heals, only the later is valid.",
			first.value.Name)
	}
	for _, item := range named {
		c, state := item.value, "active"
		if c.Revoked {
			state = "revoked"
		}
		if !agreed {
			state += " in " + item.region.Name() + " only"
		}
		table.row(c, c.Name, c.Role, c.Tenant, moment(c.CreatedUnixMs), state)
	}
}
