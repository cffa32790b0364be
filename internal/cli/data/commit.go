package data

import (
	"errors"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/rest"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func CommitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "commit TENANT [COMMIT]",
		Short: "Apply several operations, all or none, and print the write's token",
		Long: `COMMIT is JSON, as over HTTP: its "ops" may put, delete, add, merge, check and take a next number.
Without COMMIT it reads standard input. With --json it also prints each operation's result.`,
		Example: `  homeport commit acme '{"ops": [{"check": "buyer:9"}, {"add": "stock:mug", "path": "/n", "by": -3}]}'
  homeport commit acme --idempotency-key order-8 < order.json`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: session.CompleteTenant,
	}
	options := writeFlags(command)
	return session.Remote(command, func(s *session.Session, args []string) error {
		body, err := argumentOrInput(s, args[1:], limits.RequestBytes)
		if err != nil {
			return err
		}
		commit, refusal := rest.ParseCommit(body)
		if refusal != nil {
			return refusal
		}
		chosen := options()
		if len(commit.Resolves) > 0 {
			chosen = append(chosen, client.Resolves(commit.Resolves...))
		}
		write, err := s.Client.Commit(s.Ctx, args[0], commit.Ops, chosen...)
		refusal, _ = errors.AsType[*pb.Error](err)
		for _, failed := range refusal.GetFailed() {
			s.Note("Operation %d fails on %s (%s).", failed.Op, pb.PrintableKey(failed.Key), failed.Reason)
		}
		return saved(s, write, err)
	})
}
