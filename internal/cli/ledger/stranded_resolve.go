package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/operate/reconcile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func strandedReplayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replay [ID...]",
		Short: "Make stranded writes again, each once",
		Long: `Replays the named writes, or the open ones that the flags choose, each tenant's in order. One whose
records have been written since is left open. With --force its puts and deletes overwrite them, and its adds
and merges are worked out on what they hold now. Force passes no guard: no check, if, min or max, and no
condition of a write that has an add.

It is safe to interrupt and to repeat: a write that a run leaves behind is forced over a later one only if it
is named alone. So is a creation on another tenant of its name.

With an admin's token, --all or --tenant alone has the servers do the work, and they go on if you interrupt.`,
		Example: "  homeport stranded replay --tenant acme\n  homeport stranded replay --all --yes\n  homeport stranded replay ID --force",
	}
	// This replays a write that has a conflict. Off, since it can undo a client's later write. Give it for an item
	// whose records you have compared. Gain not measured. See journal/decisions/a-replay-undoes-nothing.md.
	force := command.Flags().Bool("force", false, "replay over records that have changed since, unless a guard fails")
	return resolveCommand(command, func() (reconcile.Action, string) {
		if *force {
			return reconcile.ForceReplay, "replay %s, whatever has been written since.\n" +
				"Puts and deletes overwrite their records. " +
				"Adds and merges are worked out again on what those hold now.\n" +
				"A write whose guard fails is left open"
		}
		return reconcile.Replay, "replay %s, leaving open those whose records have changed since, or whose guards fail"
	})
}

func strandedDiscardCommand() *cobra.Command {
	return resolveCommand(&cobra.Command{
		Use:   "discard [ID...]",
		Short: "Close stranded writes without making them",
		Long: `A discarded write can no longer be replayed. The ledger keeps it, and its documents for at least a day,
or a minute on disks that are nearly full.
Any retry or replay of it that was stranded in its turn is discarded with it.`,
		Example: "  homeport stranded discard ID\n  homeport stranded discard --tenant acme --prefix cart-",
	}, func() (reconcile.Action, string) {
		return reconcile.Discard, "discard %s, for good"
	})
}

// resolveCommand chooses writes, says what decide will do to them, asks, and does it.
func resolveCommand(command *cobra.Command, decide func() (action reconcile.Action, plan string)) *cobra.Command {
	filter := filterFlags(command)
	// This saves naming each item. Off, so that nobody decides the whole ledger by accident. Give it once you have read
	// the list. Gain not measured; no journal entry.
	all := command.Flags().Bool("all", false, "every open write")
	yes := session.YesFlag(command)
	command.Args = func(_ *cobra.Command, ids []string) error {
		if filtered := *all || filter.Narrows(); filtered == (len(ids) > 0) {
			return errors.New("give either ids, or --all, or a filter")
		}
		return nil
	}
	return session.Remote(command, func(s *session.Session, ids []string) error {
		action, plan := decide()
		if action == reconcile.Replay && len(ids) == 0 && serversCanReplay(s, filter) {
			return replayOnTheServers(s, filter, *yes)
		}
		progress, caveat := s.Progress(), ledgerCaveat(s, filter)
		chosen, err := reconcile.Named(ids)
		if len(ids) == 0 {
			chosen, err = reconcile.Matching(s.Ctx, s.Client, *filter, func(n int) {
				progress("found %s", session.Count(n, "write"))
			})
		}
		if err != nil {
			return err
		}
		if chosen.Len() == 0 {
			s.Result(reconcile.Tally{}, "%s", cmp.Or(caveat, "There are no such open writes."))
			return nil
		}
		if caveat != "" && len(ids) == 0 {
			s.Note("%s", caveat)
		}
		total := chosen.Len()
		if action == reconcile.ForceReplay && len(ids) != 1 {
			action = reconcile.ForceInOrder
		} else if action == reconcile.ForceReplay {
			if w, err := reconcile.Find(s.Ctx, s.Client, ids[0]); err != nil || w.IsCreation() {
				plan += ".\nIf it is a tenant's creation, and another has that name now, the two become one: the stranded writes can then enter it"
			}
		}
		// A plain replay of named writes overwrites nothing that they did not find there.
		if action != reconcile.Replay || len(ids) == 0 {
			s.Note("This will "+plan+".", session.Count(total, "stranded write")+" of "+session.Count(len(chosen), "tenant"))
			if err := s.Confirm(*yes, command.Name()); err != nil {
				return err
			}
		}
		tally, err := chosen.Resolve(s.Ctx, s.Client, action, func(n int) {
			progress("%s of %s", session.Number(n), session.Count(total, "write"))
		})
		return errors.Join(reportTally(s, tally), err)
	})
}

func reportTally(s *session.Session, tally reconcile.Tally) error {
	s.Result(tally, "%s replayed, %s discarded, %s already made again by their clients.",
		session.Number(tally.Replayed), session.Number(tally.Discarded), session.Number(tally.Superseded))
	if tally.Refused == 0 {
		return nil
	}
	for _, refusal := range tally.Refusals {
		s.Say("  %s: %s", refusal.ID, pb.WithPrintableKeys(refusal.Reason))
	}
	return fmt.Errorf("%s refused; `homeport stranded list` shows what is still open, and `homeport stranded show ID` why",
		session.Count(tally.Refused, "write"))
}
