package main

import (
	"github.com/spf13/cobra"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func tenantDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a tenant for good, with its records and its stranded writes",
		Long: `It waits until neither region has the tenant, and so for a region that is away. The name can then be
used again, and the old tenant's tokens and credentials do not work for the new one. Once no node's files hold the
documents, "homeport operations" says purged. That takes up to an hour, or until a member that is down returns. Backups
keep the documents. docs/admin-api.md lists what else purged does not cover.`,
		Example:           "  homeport tenant delete acme",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeTenant,
	}
	yes := yesFlag(command)
	return remote(command, func(s *session, args []string) error {
		name := args[0]
		s.note("This will delete %s in both regions, with its records and stranded writes. It cannot be undone.", name)
		err := s.confirm(*yes, name)
		if err != nil {
			return err
		}
		o, err := s.client.DeleteTenant(s.ctx, name)
		o, err = follow(s, o, err)
		if err == nil {
			s.result(o, "%s is deleted in both regions. Operation %s says purged once no node's files hold it.", name, o.Id)
		}
		return err
	})
}

// stateOf tells a deletion that is purged from one that is only done.
func stateOf(o *pb.Operation) string {
	if o.GetPurged() {
		return "purged"
	}
	return o.State
}
