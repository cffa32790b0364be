package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func LossesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "losses",
		Short: "List the times at which acknowledged writes may have been lost",
		Long: `A shard lists a possible loss when it finds that its disks were old or empty (reseed), and when most of
its replicas restart on disks that cannot be proved current, as after a power loss (restart). Only the
clients can say what a window held. Each raises an alarm until it is cleared; docs/runbooks/possible-loss.md
says what to check first. With --json, each row names all the tenants that may be affected.`,
		Example: "  homeport losses\n  homeport losses --all",
		Args:    cobra.NoArgs,
	}
	// Off, since a cleared loss needs nobody. Give it to look into the past. Gain not measured; no journal entry.
	all := command.Flags().Bool("all", false, "list those that were cleared too")
	command.AddCommand(lossesClearCommand())
	return session.Remote(command, func(s *session.Session, _ []string) error {
		lists, err := session.AskForLists(s, (*client.Client).Losses)
		table := s.Table("LOG", "AFTER OFFSET", "FROM", "TO", "CAUSE", "CLEARED BY", "ID", "TENANTS")
		for _, loss := range allLosses(lists) {
			if w := loss.Window; *all || !loss.Cleared {
				table.Row(loss, w.Log, w.AfterOffset, edge(w.FromUnixMs), edge(w.ToUnixMs), loss.Cause, loss.ClearedBy,
					loss.Id, someNames(loss.Tenants))
			}
		}
		return table.End(session.NoneIn(s, lists, "No possible loss awaits an operator"), err)
	})
}

// allLosses counts a loss as open for as long as either region has its alarm.
func allLosses(lists []session.Answer[[]*pb.Loss]) (losses []*pb.Loss) {
	for _, loss := range session.Union(lists, (*pb.Loss).GetId, func(later, first session.Answer[*pb.Loss]) bool { return first.Value.Cleared && !later.Value.Cleared }) {
		losses = append(losses, loss.Value)
	}
	slices.SortStableFunc(losses, func(a, b *pb.Loss) int {
		return cmp.Compare(a.GetWindow().GetToUnixMs(), b.GetWindow().GetToUnixMs())
	})
	return losses
}

// clearInEach tells every region that lists one of the losses as open, since in a cut it would not hear from the other.
func clearInEach(s *session.Session, lists []session.Answer[[]*pb.Loss], ids []string) (err error) {
	for _, list := range lists {
		var open []string
		for _, loss := range list.Value {
			if !loss.Cleared && slices.Contains(ids, loss.Id) {
				open = append(open, loss.Id)
			}
		}
		if e := s.Client.In(list.Region).ClearLosses(s.Ctx, open...); e != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", list.Region.Name(), e))
		}
	}
	return err
}

// someNames keeps a list that may have thousands of names to one cell of a table.
func someNames(names []string) string {
	const shown = 3
	if len(names) <= shown {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
}

// edge shows one end of a loss window.
func edge(unixMs int64) string {
	if unixMs == 0 {
		return "unknown"
	}
	return session.Moment(unixMs)
}

func lossesClearCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clear [ID...]",
		Short: "End the alarm for possible losses that you have looked into",
		Long: `Clears the named losses, or else all that are open, in both regions. They stay in the list, with your
name, and the order is recorded in the audit trail.`,
		Example: "  homeport losses clear\n  homeport losses clear ID --yes",
		Args:    cobra.ArbitraryArgs,
	}
	yes := session.YesFlag(command)
	return session.Remote(command, func(s *session.Session, ids []string) error {
		lists, err := session.AskForLists(s, (*client.Client).Losses)
		if err != nil {
			return err
		}
		losses := allLosses(lists)
		for _, id := range ids {
			if !slices.ContainsFunc(losses, func(loss *pb.Loss) bool { return loss.Id == id }) {
				return fmt.Errorf("no loss has the id %q; `homeport losses` lists them", id)
			}
		}
		if len(ids) == 0 {
			for _, loss := range losses {
				if !loss.Cleared {
					ids = append(ids, loss.Id)
					s.Note("%s", describeWindow(loss.Window))
				}
			}
		}
		if len(ids) > 0 {
			s.Note("You are saying that these windows held no lost write, or that you have dealt with what they held.")
			if err := s.Confirm(*yes, "clear"); err != nil {
				return err
			}
		}
		if err := clearInEach(s, lists, ids); err != nil {
			return err
		}
		s.Result(map[string]int{"cleared": len(ids)}, "Cleared %s.", session.Count(len(ids), "loss window"))
		return nil
	})
}

func describeWindow(w *pb.LossWindow) string {
	return fmt.Sprintf("log %s after offset %d, from %s to %s", w.Log, w.AfterOffset, edge(w.FromUnixMs), edge(w.ToUnixMs))
}
