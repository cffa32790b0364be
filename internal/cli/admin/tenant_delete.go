package admin

import (
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
)

func tenantDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a tenant for good, with its records and its stranded writes",
		Long: `It waits until neither region has the tenant, and so for a region that is away. The name can then be
used again, and the old tenant's tokens and credentials do not work for the new one. Once no node's files hold the
documents, "homeport operations" says purged. That takes up to an hour, or until a member that is down returns. Backups
keep the documents. docs/reference/admin-api.md lists what else purged does not cover.`,
		Example:           "  homeport tenant delete acme",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: session.CompleteTenant,
	}
	yes := session.YesFlag(command)
	return session.Remote(command, func(s *session.Session, args []string) error {
		name := args[0]
		s.Note("This will delete %s in both regions, with its records and stranded writes. It cannot be undone.", name)
		err := s.Confirm(*yes, name)
		if err != nil {
			return err
		}
		o, err := s.Client.DeleteTenant(s.Ctx, name)
		o, err = session.Follow(s, o, err)
		if err == nil {
			s.Result(o, "%s is deleted in both regions. Operation %s says purged once no node's files hold it.", name, o.Id)
		}
		return err
	})
}
