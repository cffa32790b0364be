package main

import "github.com/spf13/cobra"

func deleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "delete TENANT KEY",
		Short:             "Delete a record, and print the write's token",
		Example:           "  homeport delete acme order-1",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeTenant,
	}
	options := writeFlags(command)
	return remote(command, func(s *session, args []string) error {
		return s.saved(s.client.Delete(s.ctx, args[0], args[1], options()...))
	})
}
