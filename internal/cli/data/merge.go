package data

import (
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/limits"
)

func MergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge TENANT KEY [PATCH]",
		Short: "Change some fields of a record, and print the write's token",
		Long: `PATCH is a JSON Merge Patch: its fields replace the record's, and null removes one. Without PATCH
it reads standard input.`,
		Example:           `  homeport merge acme order-1 '{"status": "packed"}' --if '{"/status": "open"}'`,
		Args:              cobra.RangeArgs(2, 3),
		ValidArgsFunction: session.CompleteTenant,
	}
	options := writeFlags(command)
	return session.Remote(command, func(s *session.Session, args []string) error {
		patch, err := argumentOrInput(s, args[2:], limits.RecordBytes)
		if err != nil {
			return err
		}
		write, err := s.Client.Merge(s.Ctx, args[0], args[1], patch, options()...)
		return saved(s, write, err)
	})
}
