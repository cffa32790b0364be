// Package recovery works out which of an operator's words end a cluster's waits, what they assume, and in which order
// to give them. It does no I/O and reads no clock, so `homeport recover` and simulated operators share it.
//
// Make (plan.go) turns the regions' statuses (statuses.go) into steps (steps.go), each with what it assumes
// (assumption.go). A Run (run.go) shows the operator one plan, and then plans afresh from each new status.
//
// A run asks at most once, and gives no step that assumes more than the operator was shown. Their consent ends if the
// cluster may have been started on other disks since (consent.go).
package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Why there is no plan.
var (
	ErrNoAnswer   = errors.New("neither region answers; start their nodes")
	ErrNotFounded = errors.New("no region that answers has been founded; start the nodes on their own disks. " +
		"If this is a new cluster, run `homeport init`")
	ErrUnknownRegion = errors.New("one region has given no status, but may be running, so no word is safe. " +
		"Leave out --region, and list the nodes of both in the cluster's file. If they are listed, mend or stop them")
	ErrMustChoose = errors.New("some shards have forked, and each region has writes that the other lacks; " +
		"choose the side that stays in force with --keep REGION")
	ErrNothingToKeep = errors.New("no shard awaits a choice, so --keep has kept nothing. If a region is on the " +
		"wrong disks, start it on the right ones. If you have chosen already, or accept both, leave out --keep")
)

// Options is what the operator brings.
type Options struct {
	// Date is the present, by the operator's calendar.
	Date time.Time
	// Keep is the region whose side of a fork stays in force, if the operator has chosen.
	Keep pb.Region
}

// Order is a request, and where to send it.
type Order struct {
	Region  pb.Region
	Request *pb.Request
}

// Step is one word or order, for one region or for both.
type Step struct {
	// Does says what the step is for. No two steps of a plan say the same.
	Does    string
	Orders  []Order
	Assumes []Assumption
	// Loses says what could be lost even if all that is true, or is empty.
	Loses string

	// letsShardsMeet says that it settles nothing between the regions' shards. No fork can show before such a step.
	letsShardsMeet bool
	choosesSide    bool
	// sparesVotersOf is the region that it lets go on without its silent nodes, if any.
	sparesVotersOf pb.Region
}

// key tells apart steps that do the same on different assumptions.
func (s Step) key() string { return fmt.Sprint(s.Does, s.Assumes) }

// Plan is the way from what the statuses show to a cluster whose tenants are all writable.
type Plan struct {
	// Steps are needed now, in this order. Each may make later ones needless, so plan again after each.
	Steps []Step
	// Foreseen are those that may prove to be needed afterwards.
	Foreseen []Step
}

// Make plans a recovery. A plan with no steps says that no word would help, or that none is needed.
func Make(statuses Statuses, options Options) (Plan, error) {
	switch answering := statuses.answering(); {
	case len(answering) == 0:
		return Plan{}, ErrNoAnswer
	case slices.Equal(answering, statuses.listing(pb.WaitNotFounded)):
		return Plan{}, ErrNotFounded
	case len(statuses.listing(pb.WaitForked)) > 0 && !options.Keep.Valid():
		return Plan{}, ErrMustChoose
	}
	plan := Plan{Steps: planner{statuses, options}.steps()}
	if len(plan.Steps) == 0 {
		return plan, nil
	}
	if slices.ContainsFunc(regions, statuses.unknown) {
		return Plan{}, ErrUnknownRegion
	}
	plan.Foreseen = slices.DeleteFunc(planner{foresee(statuses, options), options}.steps(), plan.needs)
	return plan, nil
}

func (p Plan) needs(step Step) bool {
	return slices.ContainsFunc(p.Steps, func(s Step) bool { return s.Does == step.Does })
}

// Assumes returns all that the plan's steps rest on, the foreseen ones included.
func (p Plan) Assumes() (all []Assumption) {
	for _, step := range slices.Concat(p.Steps, p.Foreseen) {
		for _, assumption := range step.Assumes {
			if !slices.Contains(all, assumption) {
				all = append(all, assumption)
			}
		}
	}
	return all
}

// Loses returns all that they could lose.
func (p Plan) Loses() (all []string) {
	for _, step := range slices.Concat(p.Steps, p.Foreseen) {
		if step.Loses != "" && !slices.Contains(all, step.Loses) {
			all = append(all, step.Loses)
		}
	}
	return all
}

// foresee adds the waits that may lie behind those which are listed, so that the operator is asked only once.
func foresee(now Statuses, options Options) Statuses {
	later := Statuses{}
	for _, region := range now.answering() {
		later[region] = now[region].CloneVT()
		add := func(when bool, code string) {
			if when {
				later[region].Waits = append(later[region].Waits, &pb.Wait{Code: code})
			}
		}
		restarted := []string{
			pb.WaitVotersMissing, pb.WaitRegionUnconfirmed, pb.WaitBothForgot, pb.WaitWitnessAwaited,
			pb.WaitPredecessorMayRun, pb.WaitLeaseLapsed,
		}
		forgot := append(restarted, pb.WaitShardUnconfirmed)
		linked := now[region].GetLink().GetUp()
		add(now.lists(region, restarted...), pb.WaitPredecessorMayRun)
		// A region that has forgotten takes its peer for the only one only if that has a lease.
		add(now.lists(region.Other(), restarted...) && now[region].State != "serving", pb.WaitPredecessorMayRun)
		add(now.lists(region, restarted...) && !linked, pb.WaitRegionUnconfirmed)
		// A region that has lost its lease may be unable to confirm the other, though it lists no wait yet.
		unsure := func(r pb.Region) bool { return now.lists(r, forgot...) || now[r].GetState() == "fenced" }
		add(len(now.listing(forgot...)) > 0 && unsure(pb.East) && unsure(pb.West) && linked, pb.WaitBothForgot)
		// A directory that goes on without a voter may be taken for one on other machines.
		add(len(now.listing(pb.WaitVotersMissing)) > 0 && linked, pb.WaitCredentialsFrozen)
		add(now.peerIsGone(region) && (now.lists(region, forgot...) || isBehind(now[region])), pb.WaitTakeoverHeldBack)
		add(now.peerIsGone(region) && now.lists(region, restarted...), pb.WaitTokensRefused)
		add(options.Keep.Valid(), pb.WaitForked)
	}
	return later
}

// isBehind reports whether the region may lack some of what it once had, or was to be sent.
func isBehind(status *pb.StatusResponse) bool {
	return status.State != "serving" || status.CatchingUp
}
