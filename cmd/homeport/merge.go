package main

import (
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/limits"
)

func mergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge TENANT KEY [PATCH]",
		Short: "Change some fields of a record, and print the write's token",
		Long: `PATCH is a JSON Merge Patch: its fields replace the record's, and null removes one. Without PATCH
it reads standard input.`,
		Example:           `  homeport merge acme order-1 '{"status": "packed"}' --if '{"/status": "open"}'`,
		Args:              cobra.RangeArgs(2, 3),
		ValidArgsFunction: completeTenant,
	}
	options := writeFlags(command)
	return remote(command, func(s *session, args []string) error {
		patch, err := s.argumentOrInput(args[2:], limits.RecordBytes)
		if err != nil {
			return err
		}
		return s.saved(s.client.Merge(s.ctx, args[0], args[1], patch, options()...))
	})
}
