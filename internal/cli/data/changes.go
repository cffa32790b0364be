package data

import (
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func ChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes",
		Short: "Print the change feed",
		Long: `Without a cursor, every tenant starts with a reset and its records. A write appears only once no failover
can strand it, so the feed waits through a cut. The cursor to go on from is printed last, on standard error.`,
		Example: "  homeport changes --tenant acme --follow\n  homeport changes --partition 0/4 --cursor CURSOR --json\n" +
			"  homeport changes --from now --gap fail --follow",
		Args: cobra.NoArgs,
	}
	q, flags := &pb.ChangesRequest{Limit: limits.PageItems}, command.Flags()
	// Off, so that the command ends. Give it to watch writes as they are made. Gain not measured; no journal entry.
	follow := flags.BoolP("follow", "f", false, "go on printing changes as they come")
	flags.StringVar(&q.Cursor, "cursor", "", "go on from here")
	tenant := flags.String("tenant", "", "only this tenant")
	partition := flags.String("partition", "0/1", "only part `I/N` of the tenants, with I from 0 to N-1")
	from := flags.String("from", "", "`now`: without a cursor, give no resets, and only later writes")
	gap := flags.String("gap", "reset", "for writes that the logs no longer have: `reset` their tenants, or fail")
	session.Offer(command, "from", "now")
	session.Offer(command, "gap", "reset", "fail")
	return session.Remote(command, func(s *session.Session, _ []string) (err error) {
		q.FromNow, q.FailOnGap = *from == "now", *gap == "fail"
		if *from != "" && !q.FromNow || *gap != "reset" && !q.FailOnGap {
			return errors.New("--from can only be now, and --gap reset or fail")
		}
		q.Tenant = pb.NilIfEmpty(*tenant)
		q.Partition, q.Partitions, err = pb.ParsePartition(*partition)
		if err != nil {
			return err
		}
		pages := changesSoFar(s, q)
		if *follow {
			pages = s.Client.Follow(s.Ctx, q)
		}
		cursor, err := printChanges(s, pages)
		if cursor != "" {
			command.PrintErrln("Go on with --cursor", cursor)
		}
		if *follow && s.Ctx.Err() != nil {
			return nil
		}
		return err
	})
}

// changesSoFar yields pages until there is no backlog, and then for as long as the last writes take to cross the link.
func changesSoFar(s *session.Session, q *pb.ChangesRequest) iter.Seq2[*pb.ChangesResponse, error] {
	const crossing = time.Second
	return func(yield func(*pb.ChangesResponse, error) bool) {
		lastItem, lastBacklog := time.Now(), time.Now()
		for {
			page, err := s.Client.Changes(s.Ctx, q)
			switch {
			case !yield(page, err) || err != nil || page.CaughtUp || page.Unconfirmed && !page.Behind:
				return
			case !page.Behind && time.Since(lastBacklog) > crossing:
				s.Note("Later writes have yet to cross the link; --follow waits for them.")
				return
			case len(page.Items) > 0:
				lastItem = time.Now()
			case time.Since(lastItem) > limits.FeedWait:
				yield(nil, errors.New("the feed has yet to show some tenants, as in a cut; --follow waits for them"))
				return
			}
			if page.Behind {
				lastBacklog = time.Now()
			}
			q.Cursor = page.Next
		}
	}
}

// printChanges returns the cursor of the last page that it printed whole.
func printChanges(s *session.Session, pages iter.Seq2[*pb.ChangesResponse, error]) (cursor string, _ error) {
	for page, err := range pages {
		if err != nil {
			return cursor, err
		}
		for _, c := range page.Items {
			s.Result(c, "%-7s %s", c.Kind, describeChange(c))
		}
		if page.Undone {
			s.Note(`Some of what the feed gave was undone. Drop the tenants that "homeport tenant list" no longer has.`)
		}
		if err := s.Flush(); err != nil {
			return cursor, err
		}
		cursor = page.Next
	}
	return cursor, nil
}

func describeChange(c *pb.Change) string {
	switch c.Kind {
	case pb.ChangeWrite:
		return fmt.Sprintf("%s epoch %d seq %d: %s%s", c.Tenant, c.Epoch, c.Seq, session.DescribeOps(c.Ops), describeAuthor(c))
	case pb.ChangeReset:
		return fmt.Sprintf("%s seq %d", c.Tenant, c.Seq)
	case pb.ChangeRecords:
		return fmt.Sprintf("%s: %s", c.Tenant, session.DescribeOps(c.Ops))
	default:
		return c.Tenant
	}
}

func describeAuthor(c *pb.Change) (text string) {
	if c.UnixMs != 0 {
		text += ", at " + session.Moment(c.UnixMs)
	}
	if c.By != "" {
		text += " by " + c.By
	}
	if c.Expired {
		text += ", expired"
	}
	if c.ReplayOf != "" {
		text += ", replaying " + c.ReplayOf
	}
	return text
}
