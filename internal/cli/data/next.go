package data

import (
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func NextCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "next TENANT SEQUENCE [--into KEY --path PATH]",
		Short: "Take the next number of a sequence, and print it",
		Long: `A sequence needs no creation. No number is given twice, though a takeover or a restore leaves a gap.
With --into and --path it also sets that member of a record.`,
		Example:           "  homeport next acme order-no\n  homeport next acme invoice-no --into order:7f3a --path /invoice",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: session.CompleteTenant,
	}
	into := command.Flags().String("into", "", "the `key` of a record that is to hold the number")
	path := command.Flags().String("path", "", "the JSON `pointer` of the member that is to hold it")
	command.MarkFlagsRequiredTogether("into", "path")
	options := writeFlags(command)
	return session.Remote(command, func(s *session.Session, args []string) error {
		ops := []*pb.Op{{Key: *into, Next: &pb.Next{Sequence: args[1], Path: *path}}}
		write, err := s.Client.Commit(s.Ctx, args[0], ops, options()...)
		if err == nil {
			s.Result(write, "%d", write.Results[0].GetValue())
		}
		return err
	})
}
