package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func CredentialCommand() *cobra.Command {
	return session.Parent(&cobra.Command{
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
	session.Offer(command, "role", "admin", "application", "reader", "tenant")
	tenant := command.Flags().String("tenant", "", `the one tenant that the role "tenant" may use`)
	return session.Remote(command, func(s *session.Session, args []string) error {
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
	yes := session.YesFlag(command)
	return session.Remote(command, func(s *session.Session, args []string) error {
		c, existing, err := findCredential(s, args[0])
		if err != nil {
			return err
		}
		if existing == nil {
			return fmt.Errorf("there is no credential %s; `homeport credential list` shows them", args[0])
		}
		s.Note("Whatever uses %s's present token will be refused from now on.", args[0])
		if err := s.Confirm(*yes, args[0]); err != nil {
			return err
		}
		return issue(s, c, existing)
	})
}

// findCredential returns the credential of that name, if any, and a region that has it, or else one that answers. It
// fails if the regions disagree on what the name may do, since a new token could then give its holder another's rights.
func findCredential(s *session.Session, name string) (*client.Client, *pb.Credential, error) {
	lists, err := session.AskForLists(s, func(c *client.Client, ctx context.Context) ([]*pb.Credential, error) {
		return c.CredentialsNamed(ctx, name)
	})
	if err != nil {
		return nil, nil, err
	}
	named := credentialsByName(lists)[name]
	if len(named) == 0 {
		return s.Client.In(lists[0].Region), nil, nil
	}
	first, last := named[0], named[len(named)-1]
	if !first.Value.Revoked && !sameRights(first.Value, last.Value) {
		return nil, nil, fmt.Errorf("the regions have different credentials named %s; see `homeport credential list`, and choose one with --region", name)
	}
	return s.Client.In(first.Region), first.Value, nil
}

// credentialsByName has what each region lists under a name. A revocation comes first, since it will prevail when the
// regions next meet.
func credentialsByName(lists []session.Answer[[]*pb.Credential]) map[string][]session.Answer[*pb.Credential] {
	byName := map[string][]session.Answer[*pb.Credential]{}
	for _, list := range lists {
		for _, c := range list.Value {
			at := len(byName[c.Name])
			if c.Revoked {
				at = 0
			}
			byName[c.Name] = slices.Insert(byName[c.Name], at, session.Answer[*pb.Credential]{Region: list.Region, Value: c})
		}
	}
	return byName
}

func sameRights(a, b *pb.Credential) bool {
	return a.Role == b.Role && a.Tenant == b.Tenant && a.TenantCreation == b.TenantCreation &&
		a.TenantFirstEpoch == b.TenantFirstEpoch
}

func issue(s *session.Session, c *client.Client, credential *pb.Credential) error {
	secret, provisional, err := c.RotateCredential(s.Ctx, credential.Name, credential.Role, credential.Tenant)
	result := map[string]any{"name": credential.Name, "secret": secret}
	if client.OutcomeUnknown(err) {
		result["outcome"] = "unknown"
		s.Note("This token may be in force, in place of any old one. Keep it until the command has succeeded:")
		s.Result(result, "%s", secret)
	}
	if err != nil {
		return err
	}
	markProvisional(s, result, provisional)
	s.Note("This token is shown once, and cannot be recovered. The other region learns of it in a moment, or after a cut:")
	s.Result(result, "%s", secret)
	return nil
}

// markProvisional says so, in a note and in the result, if only one region has recorded the end of a token.
func markProvisional(s *session.Session, result map[string]any, provisional bool) {
	if provisional {
		result["provisional"] = true
		s.Note("The end of any old token is provisional: the other region has not recorded it, and may honour that token until the link heals.")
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
	yes := session.YesFlag(command)
	return session.Remote(command, func(s *session.Session, args []string) error {
		name := args[0]
		s.Note("Whatever uses %s will be refused from now on, and the name cannot be used again.", name)
		if err := s.Confirm(*yes, name); err != nil {
			return err
		}
		return revoke(s, name)
	})
}

func revoke(s *session.Session, name string) error {
	answers := session.AskEachWithin(s, revocationTimeout, func(c *client.Client, ctx context.Context) (bool, error) {
		return c.EndCredential(ctx, name)
	})
	if slices.ContainsFunc(answers, func(a session.Answer[bool]) bool { return a.Err == nil && !a.Value }) {
		// Both regions have recorded it. If it was the caller's own token, one may have done so before it was told.
		for i := range answers {
			if errors.Is(answers[i].Err, client.ErrUnauthenticated) {
				answers[i].Err = nil
			}
		}
	}
	inBoth := len(answers) == 2 && session.Failures(answers) == nil
	for _, a := range answers {
		if a.Err == nil {
			result := map[string]any{"region": a.Region.Name(), "revoked": name}
			markProvisional(s, result, a.Value && !inBoth)
			s.Result(result, "%s is revoked in %s.", name, a.Region.Name())
		}
	}
	return session.Failures(answers)
}

func credentialListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the credentials, without their tokens",
		Example: "  homeport credential list",
		Args:    cobra.NoArgs,
	}
	return session.Remote(command, func(s *session.Session, _ []string) error {
		lists, err := session.AskForLists(s, (*client.Client).Credentials)
		table, byName := s.Table("NAME", "ROLE", "TENANT", "CREATED", "STATE"), credentialsByName(lists)
		for _, name := range slices.Sorted(maps.Keys(byName)) {
			listCredential(s, table, byName[name])
		}
		return table.End(session.NoneIn(s, lists, "There are no credentials but the nodes' own admin token"), err)
	})
}

// listCredential gives a name one row, or two if each region has made or rotated it unknown to the other.
func listCredential(s *session.Session, table *session.Table, named []session.Answer[*pb.Credential]) {
	first, last := named[0], named[len(named)-1]
	oneToken := sameRights(first.Value, last.Value) && first.Value.CreatedUnixMs == last.Value.CreatedUnixMs
	if oneToken {
		named = named[:1]
	}
	agreed := first.Value.Revoked == last.Value.Revoked && (oneToken || first.Value.Revoked)
	switch {
	case agreed:
	case first.Value.Revoked:
		s.Note("%s has not heard that %s is revoked, and may honour its token until the link heals. `homeport credential revoke %[2]s` tells it now.", last.Region.Name(), first.Value.Name)
	default:
		s.Note("The regions honour different tokens named %s. Once the link heals, only the later is valid.",
			first.Value.Name)
	}
	for _, item := range named {
		c, state := item.Value, "active"
		if c.Revoked {
			state = "revoked"
		}
		if !agreed {
			state += " in " + item.Region.Name() + " only"
		}
		table.Row(c, c.Name, c.Role, c.Tenant, session.Moment(c.CreatedUnixMs), state)
	}
}
