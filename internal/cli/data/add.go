package data

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func AddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "add TENANT KEY PATH --by N",
		Short:             "Add to an integer in a record, and print the sum",
		Long:              `PATH is a JSON Pointer, such as /lines/0/quantity.`,
		Example:           "  homeport add acme stock:mug /n --by -3 --min 0",
		Args:              cobra.ExactArgs(3),
		ValidArgsFunction: session.CompleteTenant,
	}
	var by, least, most signedFlag
	command.Flags().Var(&by, "by", "what to add; it may be negative")
	command.Flags().Var(&least, "min", "only if the sum is at least this")
	command.Flags().Var(&most, "max", "only if the sum is at most this")
	cobra.CheckErr(command.MarkFlagRequired("by"))
	options := writeFlags(command)
	return session.Remote(command, func(s *session.Session, args []string) error {
		add := &pb.Add{Path: args[2], By: *by.given, Min: least.given, Max: most.given}
		write, err := s.Client.Add(s.Ctx, args[0], args[1], add, options()...)
		if err == nil {
			s.Result(write, "%d", write.Results[0].GetValue())
		}
		return err
	})
}

// signedFlag is a decimal integer that may be negative, unlike the counts of other flags.
type signedFlag struct{ given *int64 }

func (*signedFlag) Type() string { return "integer" }

func (f *signedFlag) String() string {
	if f.given == nil {
		return ""
	}
	return strconv.FormatInt(*f.given, 10)
}

func (f *signedFlag) Set(text string) error {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return errors.New("it must be a 64-bit integer")
	}
	f.given = &n
	return nil
}
