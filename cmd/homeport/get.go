package main

import (
	"bytes"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
)

func getCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get TENANT KEY",
		Short: "Print a record",
		Long: `Prints the document; --json adds its ETag and a token. A read may be a moment old, unless --after gives
it the token of a write.`,
		Example: `  homeport get acme order-1
  homeport get acme order-1 --region west --after "$(homeport put acme order-1 '{"crates": 12}')"`,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeTenant,
	}
	after := afterFlag(command)
	return remote(command, func(s *session, args []string) error {
		var options []client.ReadOption
		if *after != "" {
			options = append(options, client.After(*after))
		}
		record, err := s.client.Get(s.ctx, args[0], args[1], options...)
		if err == nil {
			s.result(record, "%s", bytes.TrimSuffix(record.Value, []byte("\n")))
		}
		return err
	})
}

func afterFlag(command *cobra.Command) *string {
	return command.Flags().String("after", "", "read at or after the write with this `token`")
}
