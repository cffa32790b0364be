package ledger

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TakeoversCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "takeovers",
		Short: "List the takeovers, and what each stranded or lost",
		Long: `What a takeover stranded is known only once the region that was taken over has rejoined. A loss window
is a stretch of a log that went with its disks; only the clients can say what it held.`,
		Example: "  homeport takeovers",
		Args:    cobra.NoArgs,
	}
	return session.Remote(command, func(s *session.Session, _ []string) error {
		lists, err := session.AskForLists(s, (*client.Client).Takeovers)
		takeovers := allTakeovers(lists)
		table := s.Table("WHEN", "TERM", "FROM", "TENANTS", "STRANDED WRITES", "UNDONE MOVES", "UNDONE CREATIONS", "REASON")
		for _, t := range takeovers {
			table.Row(t, session.Moment(t.UnixMs), t.Term, t.From,
				session.Number(t.Tenants), session.Bounded(t.StrandedWrites, t.Complete), session.Bounded(t.UndoneMoves, t.Complete),
				session.Bounded(t.UndoneCreations, t.Complete), t.Reason)
		}
		if err := table.End(session.NoneIn(s, lists, "There has been no takeover"), err); err != nil {
			return err
		}
		for _, t := range takeovers {
			if !t.Complete {
				s.Say("What term %d stranded is not yet known in full, since %s has not finished rejoining.", t.Term,
					t.From.Name())
			}
			if t.UndoneQuotas > 0 {
				s.Say("Term %d undid %d changes of quota. `homeport audit --region %s` lists them.", t.Term,
					t.UndoneQuotas, t.From.Name())
			}
			if len(t.UndoneSettingsOf) > 0 {
				s.Say("Term %d undid changes of the quota or the home of these tenants. As a rule they have been made again, unless there was a later one; check them: %s.",
					t.Term, strings.Join(t.UndoneSettingsOf, ", "))
			}
			for _, w := range t.LossWindows {
				s.Say("Loss window in term %d: %s", t.Term, describeWindow(w))
			}
		}
		return nil
	})
}

// allTakeovers prefers a complete account of a takeover, and otherwise that of the region which made it.
func allTakeovers(lists []session.Answer[[]*pb.Takeover]) (takeovers []*pb.Takeover) {
	type identity struct {
		term   uint64
		from   pb.Region
		reason string
	}
	better := func(later, first session.Answer[*pb.Takeover]) bool {
		return !first.Value.Complete && (later.Value.Complete || first.Region == first.Value.From)
	}
	for _, t := range session.Union(lists, func(t *pb.Takeover) identity { return identity{t.Term, t.From, t.Reason} }, better) {
		takeovers = append(takeovers, t.Value)
	}
	slices.SortStableFunc(takeovers, func(a, b *pb.Takeover) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.UnixMs, b.UnixMs))
	})
	return takeovers
}
