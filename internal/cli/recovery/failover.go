package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func FailoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "failover --from REGION",
		Short: "Have the other region take over from one that is down",
		Long: `Gives every tenant of a region to the other. What that region acknowledged and had not yet sent is
stranded: undone when it returns, and kept in the ledger. If the region is alive, use "homeport move",
which strands nothing. The command shows what is at risk, and asks first.

With the witness's vote a failover is safe whatever the region is doing. Without it, only your word
(--confirm-down) keeps both regions from writing the same tenants. The witness must record that word,
or it could renew the region's lease later. If it cannot, stop or restart it, and add --witness-stopped.`,
		Example: "  homeport failover --from east --dry-run\n  homeport failover --from east\n  homeport failover --from east --confirm-down --yes",
		Args:    cobra.NoArgs,
	}
	from := session.RequiredRegionFlag(command, "from", "the region that is down")
	// This shows the effect first. Off, since the command is given to act. Turn it on when in doubt. Gain not measured;
	// no journal entry.
	dryRun := command.Flags().Bool("dry-run", false, "say what would happen, and change nothing")
	// This allows a takeover that no witness has voted for. Off, since a false word gives two writers. Give it only
	// once you have seen that the region is down. Gain not measured. See journal/decisions/what-no-design-can-do.md.
	confirmDown := command.Flags().Bool("confirm-down", false, "your word that it is down, and not merely cut off")
	// This allows a takeover that the witness cannot record. Off, since a running witness could still give the other
	// region a lease. Give it only once you have stopped or restarted the witness. Gain not measured. See
	// journal/decisions/a-survivor-needs-no-human.md.
	witnessStopped := command.Flags().Bool("witness-stopped", false,
		"with --confirm-down, your word that the witness is dead, or was restarted after the region went down")
	yes := session.YesFlag(command)
	return session.Remote(command, func(s *session.Session, _ []string) error {
		plan, err := s.Client.PlanFailover(s.Ctx, *from)
		if err != nil {
			return err
		}
		askDirectly(s, plan)
		if *dryRun {
			s.Result(plan, "%s\nThis was a dry run; nothing was changed.", describePlan(plan))
			return nil
		}
		s.Note("%s", describePlan(plan))
		if err := checkWords(plan, *confirmDown, *witnessStopped); err != nil {
			return err
		}
		if err := s.Confirm(*yes, "fail over "+from.Name()); err != nil {
			return err
		}
		var operation *pb.Operation
		if *witnessStopped {
			operation, err = s.Client.FailoverWithoutWitness(s.Ctx, *from)
		} else {
			operation, err = s.Client.Failover(s.Ctx, *from, *confirmDown)
		}
		operation, err = session.Follow(s, operation, err)
		if err != nil {
			return err
		}
		s.Result(operation, "%s has taken over %s. Send all clients there, and do not wipe %s's disks.\n"+
			"When it returns: docs/runbooks/region-back.md",
			from.Other().Name(), session.Count(plan.Tenants, "tenant"), from.Name())
		return nil
	})
}

// checkWords refuses a failover that needs more of the operator's word than was given.
func checkWords(plan *pb.FailoverPlan, confirmDown, witnessStopped bool) error {
	switch from := plan.From.Name(); {
	case (plan.NeedsConfirmDown || witnessStopped) && !confirmDown:
		return fmt.Errorf("nothing was changed. Make sure that %s is down, and not merely cut off; then add --confirm-down", from)
	case plan.NeedsWitnessStopped && !witnessStopped:
		return fmt.Errorf("nothing was changed. Make sure that the witness is dead, and not merely frozen or cut off, "+
			"or restart it while %s is down; then add --witness-stopped", from)
	}
	return nil
}

// askDirectly asks the region that is to be taken over, if the survivor could not. An operator's machine
// often reaches both sides of a cut. It does not wait long, since the region may well be dead.
func askDirectly(s *session.Session, plan *pb.FailoverPlan) {
	if plan.EventsCounted || !slices.Contains(s.Regions, plan.From) {
		return
	}
	ctx, cancel := context.WithTimeout(s.Ctx, 2*time.Second)
	defer cancel()
	if status, err := s.Client.In(plan.From).Status(ctx, &pb.StatusRequest{}); err == nil {
		plan.NoteStatus(status, "only cut off: it has just answered this command")
	}
}

func describeRisk(plan *pb.FailoverPlan) string {
	switch events := session.Count(plan.EventsAtRisk, "event"); {
	case plan.EventsCounted:
		return "by its own count, it has " + events + " to send"
	case plan.EventsAtRisk > 0:
		return "at least " + events + ", and perhaps many more"
	}
	return "how much that is, only " + plan.From.Name() + " can say"
}

func describePlan(plan *pb.FailoverPlan) string {
	const named = 5
	from, tenants := plan.From.Name(), session.Count(plan.Tenants, "tenant")
	if names := plan.TenantNames[:min(named, len(plan.TenantNames))]; len(names) > 0 {
		tenants += ": " + strings.Join(names, ", ")
		if plan.Tenants > uint64(len(names)) {
			tenants += fmt.Sprintf(", ... (homeport tenant list --owner %s)", from)
		}
	}
	when := "at any time, since the lag is unknown"
	if pb.LagKnown(plan.SecondsAtRisk) {
		when = "in the last " + session.Seconds(plan.SecondsAtRisk)
	}
	text := fmt.Sprintf("%s would take over from %s.\n  Moves:    %s\n  At risk:  what %s acknowledged %s; %s\n",
		plan.From.Other().Name(), from, tenants, from, when, describeRisk(plan))
	for _, warning := range plan.Warnings {
		text += "  Warning:  " + warning + "\n"
	}
	return text
}
