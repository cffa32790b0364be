package main

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func takeoversCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "takeovers",
		Short: "List the takeovers, and what each stranded or lost",
		Long: `What a takeover stranded is known only once the region that was taken over has rejoined. A loss window
is a stretch of a log that went with its disks; only the clients can say what it held.`,
		Example: "  homeport takeovers",
		Args:    cobra.NoArgs,
	}
	return remote(command, func(s *session, _ []string) error {
		lists, err := askForLists(s, (*client.Client).Takeovers)
		takeovers := allTakeovers(lists)
		table := s.table("WHEN", "TERM", "FROM", "TENANTS", "STRANDED WRITES", "UNDONE MOVES", "UNDONE CREATIONS", "REASON")
		for _, t := range takeovers {
			table.row(t, moment(t.UnixMs), t.Term, t.From,
				number(t.Tenants), bounded(t.StrandedWrites, t.Complete), bounded(t.UndoneMoves, t.Complete),
				bounded(t.UndoneCreations, t.Complete), t.Reason)
		}
		if err := table.end(noneIn(s, lists, "There has been no takeover"), err); err != nil {
			return err
		}
		for _, t := range takeovers {
			if !t.Complete {
				s.say("What term %d stranded is not yet known in full, since %s has not finished rejoining.", t.Term,
					t.From.Name())
			}
			if t.UndoneQuotas > 0 {
				s.say("Term %d undid %d changes of quota. `homeport audit --region %s` lists them.", t.Term,
					t.UndoneQuotas, t.From.Name())
			}
			if len(t.UndoneSettingsOf) > 0 {
				s.say("Term %d undid changes of the quota or the home of these tenants. As a rule they have been made again, unless there was a later one; check them: %s.",
					t.Term, strings.Join(t.UndoneSettingsOf, ", "))
			}
			for _, w := range t.LossWindows {
				s.say("Loss window in term %d: %s", t.Term, describeWindow(w))
			}
		}
		return nil
	})
}

// allTakeovers prefers a complete account of a takeover, and otherwise that of the region which made it.
func allTakeovers(lists []answer[[]*pb.Takeover]) (takeovers []*pb.Takeover) {
	type identity struct {
		term   uint64
		from   pb.Region
		reason string
	}
	better := func(later, first answer[*pb.Takeover]) bool {
		return !first.value.Complete && (later.value.Complete || first.region == first.value.From)
	}
	for _, t := range union(lists, func(t *pb.Takeover) identity { return identity{t.Term, t.From, t.Reason} }, better) {
		takeovers = append(takeovers, t.value)
	}
	slices.SortStableFunc(takeovers, func(a, b *pb.Takeover) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.UnixMs, b.UnixMs))
	})
	return takeovers
}
