package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/operate/reconcile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func StrandedCommand() *cobra.Command {
	return session.Parent(&cobra.Command{
		Use:   "stranded",
		Short: "Look at, replay or discard the writes that a takeover cut off",
		Long: `A stranded write was acknowledged by a region that was taken over before the write had crossed the
link. It has been undone, and waits in the ledger, which both regions hold, until someone decides.
It is open, replayed, discarded, or superseded (its client made it again). The creation of a tenant
can be stranded too. It comes before that tenant's writes, and is replayed or discarded like them.`,
	}, strandedSummaryCommand(), strandedListCommand(), strandedShowCommand(),
		strandedReplayCommand(), strandedDiscardCommand(), strandedExportCommand())
}

func filterFlags(command *cobra.Command) *reconcile.Filter {
	filter := new(reconcile.Filter)
	session.TenantsFlag(command, &filter.Tenants)
	command.Flags().StringVar(&filter.KeyPrefix, "prefix", "", "only writes to a key that starts so")
	command.Flags().Uint64Var(&filter.Term, "term", 0, "only those stranded by this takeover")
	return filter
}

// stateValue is a state as a flag. Zero is "any".
type stateValue pb.StrandedState

func (v *stateValue) Type() string { return "state" }

func (v *stateValue) String() string {
	if *v == 0 {
		return "any"
	}
	return pb.StrandedState(*v).Name()
}

func (v *stateValue) Set(name string) error {
	state, err := pb.ParseStrandedState(name)
	if err != nil && name != "any" {
		return errors.New("it must be open, replayed, discarded, superseded or any")
	}
	*v = stateValue(state)
	return nil
}

func stateFlag(command *cobra.Command, state *pb.StrandedState) {
	command.Flags().Var((*stateValue)(state), "state", "open, replayed, discarded, superseded or any")
	session.Offer(command, "state", "open", "replayed", "discarded", "superseded", "any")
}

func strandedListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List open stranded writes, each tenant's in the order they were made",
		Example: "  homeport stranded list\n  homeport stranded list --tenant acme --state any",
		Args:    cobra.NoArgs,
	}
	filter := filterFlags(command)
	filter.State = reconcile.Open
	stateFlag(command, &filter.State)
	limit := command.Flags().Int("limit", 100, "stop after this many; 0 for all")
	return session.Remote(command, func(s *session.Session, _ []string) error {
		caveat := ledgerCaveat(s, filter)
		warnOfCut(s)
		table := s.Table("TENANT", "SEQ", "WRITTEN", "STATE", "CONFLICT", "WRITE", "ID")
		for w, err := range reconcile.Writes(s.Ctx, s.Client, *filter) {
			if err != nil {
				return table.End("", err)
			}
			if *limit > 0 && table.Rows == *limit {
				defer s.Note("There are more. Narrow them with --tenant, or see them all with --limit 0.")
				break
			}
			table.Row(w, w.Tenant, w.Seq, session.Moment(w.WrittenUnixMs), w.State.Name(), cmp.Or(w.Conflict.Name(), "-"),
				describeItem(w), w.Id)
		}
		if caveat != "" && table.Rows > 0 {
			defer s.Note("%s", caveat)
		}
		return table.End(cmp.Or(caveat, "There are no such stranded writes."), nil)
	})
}

func describeItem(w *pb.StrandedWrite) string {
	if w.Emptied {
		return "(closed, and its documents are no longer kept)"
	}
	if w.IsCreation() {
		return "create the tenant, with its home in " + w.Home.Name()
	}
	if len(w.Asked) > 0 {
		return session.DescribeOps(w.Asked)
	}
	return session.DescribeOps(w.Ops)
}

// ledgerCaveat says why the ledger may lack some stranded writes, or returns "" if it has them all.
// Ask before reading the ledger: afterwards, the missing writes may have just arrived.
func ledgerCaveat(s *session.Session, filter *reconcile.Filter) string {
	status, err := s.Client.Status(s.Ctx, &pb.StatusRequest{})
	complete := status.GetStrandedComplete()
	if err != nil && len(filter.Tenants) == 1 { // a tenant's own token may not see the status
		request := &pb.ListStrandedRequest{Tenant: pb.NilIfEmpty(filter.Tenants[0]), Limit: 1}
		page, _ := s.Client.Do(s.Ctx, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: request}})
		complete = page.GetListStranded().GetComplete()
	}
	switch {
	case complete:
		return ""
	case status.GetDeposed().Valid():
		return fmt.Sprintf("The ledger is not complete: what %s stranded is not known until it has rejoined.",
			status.Deposed.Name())
	}
	return "The ledger may not be complete; `homeport status` shows what is wrong."
}

// warnOfCut says so if the region that lists the ledger may not know what the other has written since.
func warnOfCut(s *session.Session) {
	if !reconcile.AwaitCurrent(s.Ctx, s.Client.Status) {
		s.Note("The region that answers is not known to have caught up, " +
			"so for the other's tenants the current records, the states and the conflicts may be old.")
	}
}

func strandedExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "export",
		Short:   "Print the ledger, with its documents, as JSON lines",
		Example: "  homeport stranded export > stranded.jsonl\n  homeport stranded export --tenant acme --state open",
		Args:    cobra.NoArgs,
	}
	filter := filterFlags(command)
	stateFlag(command, &filter.State)
	return session.Remote(command, func(s *session.Session, _ []string) error {
		s.JSON = true
		caveat := ledgerCaveat(s, filter)
		warnOfCut(s)
		exported := 0
		abridged := 0
		progress := s.Progress()
		for w, err := range reconcile.Writes(s.Ctx, s.Client, *filter) {
			if err != nil {
				return fmt.Errorf("the export is incomplete: %w", err)
			}
			s.Result(w, "")
			exported++
			if w.BeforeOmitted || w.CurrentOmitted {
				abridged++
			}
			progress("%s", session.Count(exported, "write"))
		}
		s.Note("%s", strings.TrimSpace("Exported "+session.Count(exported, "stranded write")+". "+caveat))
		if abridged > 0 {
			s.Note("For %s, the before or current documents were too large to include. The stranded ones are all there.", session.Count(abridged, "write"))
		}
		return nil
	})
}

func strandedShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show ID",
		Short:   "Show a stranded write beside what it found and what is there now",
		Example: "  homeport stranded show ID",
		Args:    cobra.ExactArgs(1),
	}
	return session.Remote(command, func(s *session.Session, args []string) error {
		w, current, err := reconcile.Inspect(s.Ctx, s.Client, s.Regions, args[0])
		if err != nil {
			return err
		}
		s.Result(w, "%s", describeStranded(w))
		if !current {
			s.Note("The tenant's owner did not answer this, so the current records, the state and the conflict may be old.")
		}
		return nil
	})
}

func describeStranded(w *pb.StrandedWrite) string {
	var text strings.Builder
	if w.OutcomeUnknown {
		fmt.Fprintf(&text, "%s: sent %s, and rescued from a damaged log; its client may have been refused\n", w.Tenant,
			session.Moment(w.WrittenUnixMs))
	} else {
		fmt.Fprintf(&text, "%s, epoch %d, seq %d: written %s, stranded in term %d\n",
			w.Tenant, w.Epoch, w.Seq, session.Moment(w.WrittenUnixMs), w.Term)
	}
	if w.MayBeInForce {
		text.WriteString("The tenant may have this write already, so a forced replay may undo later ones.\n")
	}
	if w.Incomplete {
		text.WriteString("It was made up from its records after damage, and may be only a part of what its client sent.\n")
	}
	show := func(document []byte, omitted bool) string {
		if omitted {
			return "(too large to show)"
		}
		return cmp.Or(session.OneLine(document), "(no record)")
	}
	if w.IsCreation() || w.Emptied {
		fmt.Fprintf(&text, "\n  %s\n", describeItem(w))
	}
	if len(w.Asked) > 0 {
		text.WriteString("\nA replay works out again what it asked:\n")
	}
	for _, op := range w.Asked {
		fmt.Fprintf(&text, "  %s\n", session.OneLine(session.Encode(op)))
	}
	for _, op := range w.Ops {
		before := show(op.Before, w.BeforeOmitted)
		if w.BeforeUnknown {
			before = "(unknown)"
		}
		fmt.Fprintf(&text, "\n  %s\n    before    %s\n    stranded  %s\n    current   %s\n",
			pb.PrintableKey(op.Key), before, show(op.Value, false), show(op.Current, w.CurrentOmitted))
		if op.IfAbsent {
			text.WriteString("    only if   there is no record\n")
		} else if op.IfMatch != "" {
			fmt.Fprintf(&text, "    only if   the ETag is %s\n", op.IfMatch)
		}
	}
	switch {
	case w.State != reconcile.Open:
		fmt.Fprintf(&text, "\nIt was %s by %s at %s.", w.State.Name(), cmp.Or(w.ResolvedBy, "its client"),
			session.Moment(w.ResolvedUnixMs))
	case w.Conflict != 0:
		fmt.Fprintf(&text, "\nIt is open, and a replay without --force would be refused: %s.",
			pb.WithPrintableKeys(w.Conflict.Explain(w.ConflictKey)))
		if w.ForceRefusal != "" {
			fmt.Fprintf(&text, "\nSo would one with --force, just now: %s.", pb.WithPrintableKeys(w.ForceRefusal))
		}
	default:
		text.WriteString("\nIt is open, and a replay would undo nothing that was done since.")
	}
	return text.String()
}
