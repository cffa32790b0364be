package data

import (
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
)

func DeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "delete TENANT KEY",
		Short:             "Delete a record, and print the write's token",
		Example:           "  homeport delete acme order-1",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: session.CompleteTenant,
	}
	options := writeFlags(command)
	return session.Remote(command, func(s *session.Session, args []string) error {
		write, err := s.Client.Delete(s.Ctx, args[0], args[1], options()...)
		return saved(s, write, err)
	})
}
