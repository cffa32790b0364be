package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/operate/recovery"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// lookEvery paces a command that follows the regions' statuses.
const lookEvery = 500 * time.Millisecond

func RecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "End every wait that needs your word, and make the tenants writable",
		Long: `Where the cluster would have to guess, it waits. This reads both regions' status, says what it would
assume and what could be lost, asks once, and gives the words in the right order. It succeeds only
once it has seen every tenant writable. It says nothing to a cluster that needs no word.
No word leaves out a node that runs. Where none can stand in for a node, this names it, and waits for you.

If a region answers neither this command nor the other region, the plan is to take over from it.
So in a cut it must be able to ask both, and gives no word under --region.
Mending the cause, such as the link or a machine that is down, is always safer. It is safe to repeat.

With --keep it fails if no shard awaits a choice.`,
		Example: "  homeport recover\n  homeport recover --dry-run\n  homeport recover --keep east",
		Args:    cobra.NoArgs,
	}
	r := &recoverer{}
	keep := session.RegionFlag(command, "keep", "the region whose side of a fork stays in force")
	// Off, since the command is given to act. Give it to see the plan from a script. Gain not measured; no journal
	// entry.
	command.Flags().BoolVar(&r.dryRun, "dry-run", false, "show the plan, and change nothing")
	command.Flags().DurationVar(&r.patience, "timeout", 2*time.Minute, "how long to wait for writes after the last step")
	yes := session.YesFlag(command)
	return session.Remote(command, func(s *session.Session, _ []string) error {
		if r.patience <= 0 {
			return session.Misuse(command, fmt.Errorf("--timeout %v is not above zero", r.patience))
		}
		r.Session, r.yes = s, *yes
		return r.recover(*keep)
	})
}

// recoverer is one run of the command.
type recoverer struct {
	*session.Session
	yes, dryRun bool
	patience    time.Duration

	giveUp time.Time
	// given has the steps that the cluster took, and refusal says why it did not take the last.
	given   []string
	refusal error
	// spoke says that some order was sent. Even one that failed may have been heard.
	spoke bool
	// askedFor has the waits for a node that the operator has been told of.
	askedFor []string
}

var errDryRun = errors.New("this was a dry run")

func (r *recoverer) recover(keep pb.Region) error {
	began := time.Now()
	run := recovery.Begin(recovery.Options{Date: began, Keep: keep}, r.ask)
	r.giveUp = began.Add(r.patience)
	for {
		regions, err := readBothRegions(r.Session)
		if err != nil {
			return r.stopped(err)
		}
		step, done, err := run.Next(regions, time.Since(began))
		r.askForNodes(run.NodesNeeded(regions, time.Since(began)))
		if step != nil {
			err = r.hearEveryNode(*step)
		}
		switch {
		case errors.Is(err, errDryRun):
			return nil
		case err != nil:
			return r.stopped(err)
		case step != nil:
			r.give(step)
		case done && r.leadersAreFollowed(regions):
			r.report(regions)
			return nil
		}
		if time.Now().After(r.giveUp) || !clock.Sleep(r.Ctx, lookEvery) {
			return r.stopped(fmt.Errorf("the cluster has not recovered:%s", listAlarms(regions)))
		}
	}
}

// hearEveryNode runs before a plan is shown or a step given, since those rest on the status of one node a region.
// It looks again before it fails, in case a directory began a history between two nodes' answers.
func (r *recoverer) hearEveryNode(steps ...recovery.Step) error {
	failed := make([]error, len(r.Regions))
	var asking sync.WaitGroup
	for i, region := range r.Regions {
		look := func() error {
			ctx, cancel := context.WithTimeout(r.Ctx, session.RegionTimeout)
			defer cancel()
			statuses := r.Client.StatusOfEach(ctx, region)
			return cmp.Or(recovery.OneDirectory(statuses), recovery.NoneLeftOut(steps, statuses))
		}
		asking.Go(func() {
			if !isSilent(r.Session, region) && look() != nil {
				failed[i] = look()
			}
		})
	}
	asking.Wait()
	return errors.Join(failed...)
}

func (r *recoverer) ask(plan recovery.Plan) error {
	if err := r.hearEveryNode(plan.Steps...); err != nil {
		return err
	}
	shown := describeRecovery(plan, time.Now())
	if r.dryRun {
		r.Result(shown, "%s\nThis was a dry run; nothing was changed.", shown)
		return errDryRun
	}
	r.Note("%s", shown)
	err := r.Confirm(r.yes, "recover")
	r.giveUp = time.Now().Add(r.patience)
	return err
}

// askForNodes tells the operator, once each, of the nodes that they must start, and gives them time for it.
func (r *recoverer) askForNodes(waits []*pb.Wait) {
	for _, wait := range waits {
		if !slices.Contains(r.askedFor, wait.Detail) {
			r.askedFor = append(r.askedFor, wait.Detail)
			r.Note("No word ends this wait: %s. This command goes on once you have, within %v.", wait.Detail, r.patience)
			r.giveUp = time.Now().Add(r.patience)
		}
	}
}

// give sends a step's orders. The run repeats a step that is still called for, so a refusal does not end it.
func (r *recoverer) give(step *recovery.Step) {
	r.Note("Going to %s.", step.Does)
	r.giveUp = time.Now().Add(r.patience)
	r.refusal = nil
	r.spoke = true
	for _, order := range step.Orders {
		if _, err := r.Client.In(order.Region).Do(r.Ctx, order.Request); err != nil {
			r.refusal = fmt.Errorf("%s answered: %w", order.Region.Name(), err)
			r.Note("  %v", r.refusal)
			return
		}
	}
	r.given = append(r.given, step.Does)
}

// leadersAreFollowed makes a quorum read of every shard. A status has only what the leaders say of themselves.
func (r *recoverer) leadersAreFollowed(regions recovery.Statuses) bool {
	for _, region := range regions.Writers() {
		page := &pb.ListTenantsRequest{Owner: region, Latest: true, Limit: limits.PageItems}
		for more := true; more; more = page.Cursor != "" {
			response, err := r.Client.In(region).Do(r.Ctx, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: page}})
			if err != nil {
				r.refusal = fmt.Errorf("%s answered: %w", region.Name(), err)
				return false
			}
			page.Cursor = response.GetListTenants().GetNext()
		}
	}
	return true
}

func (r *recoverer) stopped(why error) error {
	why = errors.Join(why, r.refusal)
	if !r.spoke {
		return why
	}
	return fmt.Errorf("%w\nThe words that were given stand. Mend what you can, and run `homeport recover` again", why)
}

func (r *recoverer) report(regions recovery.Statuses) {
	text := "Every tenant is writable."
	if writers := regions.Writers(); len(writers) == 1 {
		advice := "Send all clients there, and do not wipe %s's disks."
		if regions[writers[0]].GetLink().GetUp() {
			advice = "%s is rejoining."
		}
		text = fmt.Sprintf("Every tenant is writable, in %s. "+advice, writers[0].Name(), writers[0].Other().Name())
	}
	if !r.spoke {
		text += " No word was needed."
	}
	if regions[pb.East].GetLossesOpen()+regions[pb.West].GetLossesOpen() > 0 {
		text += "\nSome writes may have been lost: see `homeport losses`."
	}
	if regions[pb.East].GetStrandedOpen()+regions[pb.West].GetStrandedOpen() > 0 {
		text += "\nSome writes await a decision: see `homeport stranded`."
	}
	r.Result(map[string]any{"writable": true, "steps": append([]string{}, r.given...)}, "%s", text)
}

// shownPlan is what an operator agrees to.
type shownPlan struct {
	Steps   []string `json:"steps"`
	Assumes []string `json:"assumes"`
	Loses   []string `json:"could_lose"`
}

func describeRecovery(plan recovery.Plan, date time.Time) shownPlan {
	shown := shownPlan{Loses: append([]string{}, plan.Loses()...)}
	for _, step := range plan.Steps {
		shown.Steps = append(shown.Steps, step.Does)
	}
	for _, step := range plan.Foreseen {
		shown.Steps = append(shown.Steps, "if need be, "+step.Does)
	}
	for _, assumption := range plan.Assumes() {
		shown.Assumes = append(shown.Assumes, assumption.String())
	}
	shown.Assumes = append(shown.Assumes, "it is now "+describeDate(date))
	return shown
}

func describeDate(date time.Time) string {
	return date.UTC().Format("Monday 2 January 2006, 15:04 UTC")
}

func (p shownPlan) String() string {
	text := "This would:" + bullets(p.Steps) +
		"\nOn your word for all of this. If any of it is false, tenants may get two writers:" + bullets(p.Assumes)
	if len(p.Loses) > 0 {
		text += "\nWhat could be lost:" + bullets(p.Loses)
	}
	return text
}

func bullets(lines []string) string {
	return strings.Join(append([]string{""}, lines...), "\n  - ")
}

// readBothRegions asks for the status of a region that does not answer here by way of the other.
func readBothRegions(s *session.Session) (recovery.Statuses, error) {
	ask, regions := &pb.StatusRequest{Shards: true}, recovery.Statuses{pb.East: nil, pb.West: nil}
	answers := session.AskEach(s, func(c *client.Client, ctx context.Context) (*pb.StatusResponse, error) { return c.Status(ctx, ask) })
	for _, a := range answers {
		if refusesToken(a.Err) { // It must not pass for a region that is down.
			return nil, fmt.Errorf("%s runs, but does not take this token; use the bootstrap one: %w", a.Region.Name(), a.Err)
		}
		if a.Err == nil {
			regions[a.Region] = a.Value
		} else if isSilent(s, a.Region) {
			delete(regions, a.Region)
		}
	}
	ctx, cancel := context.WithTimeout(s.Ctx, session.RegionTimeout)
	defer cancel()
	for _, region := range s.Regions {
		if regions[region.Other()] != nil || !regions[region].GetLink().GetUp() {
			continue
		}
		response, err := s.Client.In(region).Do(ctx, &pb.Request{Far: true, Body: &pb.Request_Status{Status: ask}})
		if err == nil {
			regions[region.Other()] = response.GetStatus()
		}
	}
	return regions, nil
}

// isSilent reports whether none of a region's nodes says anything at all.
func isSilent(s *session.Session, region pb.Region) bool {
	ctx, cancel := context.WithTimeout(s.Ctx, time.Second)
	defer cancel()
	return !s.Client.Answers(ctx, region)
}

func refusesToken(err error) bool {
	refusal, _ := errors.AsType[*pb.Error](err)
	return refusal.GetCode() == pb.Code_CODE_UNAUTHENTICATED || refusal.GetCode() == pb.Code_CODE_FORBIDDEN ||
		strings.Contains(refusal.GetDetail(), auth.CannotJudge)
}

func listAlarms(regions recovery.Statuses) string {
	var lines []string
	for _, region := range []pb.Region{pb.East, pb.West} {
		if status, mayRun := regions[region]; !mayRun {
			lines = append(lines, region.Name()+" does not answer")
		} else if status == nil {
			lines = append(lines, region.Name()+" has given no status, but may be running")
		}
		for _, alarm := range regions[region].GetAlarms() {
			lines = append(lines, region.Name()+": "+alarm)
		}
	}
	return bullets(lines)
}
