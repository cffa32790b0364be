package data

import (
	"cmp"
	"errors"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func PutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put TENANT KEY [DOCUMENT]",
		Short: "Save a JSON document, and print the write's token",
		Long: `Without DOCUMENT it reads standard input. Like the Go client, it retries for 30 seconds, through a
failover if need be, and the write is made at most once.`,
		Example: `  homeport put acme order-1 '{"crates": 12}' --if-absent
  homeport put acme order-1 --if-match "$(homeport get acme order-1 --json | jq -r .etag)" < order.json`,
		Args:              cobra.RangeArgs(2, 3),
		ValidArgsFunction: session.CompleteTenant,
	}
	// This keeps a put from overwriting. Off, since a put usually should. Give it to create a record. Gain not
	// measured; no journal entry.
	ifAbsent := command.Flags().Bool("if-absent", false, "only if there is no such record")
	options := writeFlags(command)
	return session.Remote(command, func(s *session.Session, args []string) error {
		document, err := argumentOrInput(s, args[2:], limits.RecordBytes)
		if err != nil {
			return err
		}
		if len(document) == 0 {
			return errors.New("the document is empty; to remove a record, use `homeport delete`")
		}
		options := options()
		if *ifAbsent {
			options = append(options, client.IfAbsent())
		}
		write, err := s.Client.Put(s.Ctx, args[0], args[1], document, options...)
		return saved(s, write, err)
	})
}

// argumentOrInput returns the optional last argument, or else standard input, up to one byte too many.
func argumentOrInput(s *session.Session, optional []string, most int64) ([]byte, error) {
	if len(optional) > 0 {
		return []byte(optional[0]), nil
	}
	return io.ReadAll(io.LimitReader(s.In, most+1))
}

// writeFlags adds the flags of every write, and returns what reads them.
func writeFlags(command *cobra.Command) func() []client.WriteOption {
	flags := command.Flags()
	ifMatch := flags.String("if-match", "", "only if the record has this `etag`")
	holds := flags.String("if", "", "only if the record holds each value of this JSON `object` at its JSON Pointer")
	epoch := flags.Uint64("epoch", 0, "only under this epoch")
	key := flags.String("idempotency-key", "", "a `name` for the write; a repeat of it writes nothing")
	// Off, since the write then waits for a round trip between the regions, and cannot be acknowledged in a cut. Use
	// them for writes that must not wait in the ledger. See journal/decisions/safe-writes.md.
	safe := flags.Bool("safe", false, "answer only once no automatic failover can strand it")
	both := flags.Bool("both", false, "answer only once both regions have it, even after a takeover")
	resolves := flags.StringArray("resolves", nil, "take the place of the stranded write with this `id`, and close it")
	return func() []client.WriteOption {
		var options []client.WriteOption
		if flags.Changed("resolves") {
			options = append(options, client.Resolves(*resolves...))
		}
		if flags.Changed("if-match") {
			etag := cmp.Or(strings.Trim(*ifMatch, `"`), *ifMatch) // it may have quotes, as JSON and HTTP give it
			options = append(options, client.IfMatch(etag))
		}
		if flags.Changed("if") {
			options = append(options, client.If(*holds))
		}
		if flags.Changed("epoch") {
			options = append(options, client.Epoch(*epoch))
		}
		if flags.Changed("idempotency-key") {
			options = append(options, client.IdempotencyKey(*key))
		}
		if *safe {
			options = append(options, client.Safe())
		}
		if *both {
			options = append(options, client.Both())
		}
		return options
	}
}

func saved(s *session.Session, write *pb.CommitResponse, err error) error {
	if err == nil {
		s.Result(write, "%s", write.Token)
	}
	return err
}
