package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// steady is how long a step must have been called for. A cluster passes through waits that end by themselves.
	steady = 3 * time.Second
	// takesEffect is how long a step gets before another is tried. It may have to wait out a lease and raise the
	// epochs.
	takesEffect = 12 * time.Second
	// mostTries bounds the repeats of a step, since each may cost a term or a raise of the epochs.
	mostTries = 3
)

// ErrChanged says that the operator agreed to a plan for a cluster that has since become another.
var ErrChanged = errors.New("some nodes have restarted on other disks since the plan was shown")

// UnshownError says that the next step needs more than the operator has agreed to.
type UnshownError struct {
	Step Step
	// Needs is the assumption or the loss that was not shown.
	Needs string
}

func (e *UnshownError) Error() string {
	return fmt.Sprintf("the next step is to %s, and you were not shown that it %s", e.Step.Does, e.Needs)
}

// Run is one recovery. Its caller shows it fresh statuses about once a second.
type Run struct {
	options Options
	ask     func(Plan) error
	// agreed is nil until the operator has been asked.
	agreed *consent
	// wanted is since when each step of the present plan has been called for, and tries how often each was given.
	wanted map[string]time.Duration
	tries  map[string]int
	// firstGiven is when each step was first given.
	firstGiven map[string]time.Duration
	// assumed is when a plan last rested on each assumption.
	assumed map[Assumption]time.Duration
	// last is the step that was given last, at lastGiven.
	last      Step
	lastGiven time.Duration
	// lastKnown is when no region was last unknown.
	lastKnown time.Duration
	// chose says that the word for a side of a fork has been given.
	chose bool
}

// Begin starts a recovery. ask shows the operator a plan, and returns an error unless they agree. It is called at most
// once, before the first step.
func Begin(options Options, ask func(Plan) error) *Run {
	return &Run{
		options: options, ask: ask,
		tries: map[string]int{}, firstGiven: map[string]time.Duration{}, assumed: map[Assumption]time.Duration{},
	}
}

// Next returns the step to give now, if any, or says that the recovery is done: nothing waits for a word, and every
// tenant is writable. elapsed counts from the date in the options. An error ends the run.
func (r *Run) Next(statuses Statuses, elapsed time.Duration) (step *Step, done bool, err error) {
	options := r.options
	options.Date = options.Date.Add(elapsed)
	plan, err := Make(statuses, options)
	unknown := errors.Is(err, ErrUnknownRegion)
	if !unknown {
		r.lastKnown = elapsed
	}
	switch {
	case errors.Is(err, ErrNoAnswer), unknown && elapsed-r.lastKnown < takesEffect: // Its nodes may be starting.
		return nil, false, nil
	case err != nil:
		return nil, false, err
	case len(plan.Steps) == 0 && statuses.Writable():
		err = r.unusedChoice(statuses)
		return nil, err == nil, err
	}
	changed := r.agreed != nil && !r.agreed.covers(statuses)
	r.noteWanted(plan, elapsed)
	step = r.due(plan, elapsed)
	switch {
	case step == nil:
		return nil, false, nil
	case !step.letsShardsMeet && r.unusedChoice(statuses) != nil:
		return nil, false, r.ifItLasts(ErrNothingToKeep, *step, elapsed)
	case r.agreed == nil && !r.mayAsk(statuses, plan, *step, elapsed):
		return nil, false, nil
	case r.agreed == nil:
		r.agreed = newConsent(plan, statuses)
		return nil, false, r.ask(plan) // The answer may take minutes, so the statuses must be read again.
	case changed:
		return nil, false, ErrChanged
	case r.unshown(*step) == nil:
		if r.tries[step.Does] == 0 {
			r.firstGiven[step.Does] = elapsed
		}
		r.tries[step.Does]++
		r.agreed.wordGiven = true
		r.last, r.lastGiven = *step, elapsed
		r.chose = r.chose || step.choosesSide
		return step, false, nil
	default:
		return nil, false, r.ifItLasts(r.unshown(*step), *step, elapsed)
	}
}

// NodesNeeded returns the waits that end only once a node is started, mended or stopped: those for which there is no
// word, and those that have outlasted theirs. Tell the operator of each, and go on: the run continues after that.
func (r *Run) NodesNeeded(statuses Statuses, elapsed time.Duration) (waits []*pb.Wait) {
	for _, region := range statuses.answering() {
		spared, given := r.firstGiven[planner{Statuses: statuses}.spareVoters(region).Does]
		inVain := given && elapsed-spared >= takesEffect
		for _, wait := range statuses[region].Waits {
			noWord := wait.Code == pb.WaitNodeNeeded || wait.Code == pb.WaitFoundersMissing
			if wait.Code == pb.WaitDisksHang {
				noWord = !statuses.deposed(region) && !planner{Statuses: statuses}.mustRelieve(region.Other())
			}
			if noWord || inVain && wait.Code == pb.WaitVotersMissing {
				waits = append(waits, wait)
			}
		}
	}
	return waits
}

// unusedChoice returns an error if the operator has named a side, and there has been none to choose. To go on could
// undo that side's writes, and to succeed would say that it was kept.
func (r *Run) unusedChoice(statuses Statuses) error {
	if r.options.Keep.Valid() && !r.chose && len(statuses.listing(pb.WaitForked)) == 0 {
		return ErrNothingToKeep
	}
	return nil
}

// ifItLasts returns why a step cannot be given, once the earlier ones have had time to make it needless.
func (r *Run) ifItLasts(why error, step Step, elapsed time.Duration) error {
	if elapsed-max(r.wanted[step.key()], r.lastGiven) < takesEffect {
		return nil
	}
	return why
}

func (r *Run) noteWanted(plan Plan, elapsed time.Duration) {
	wanted := map[string]time.Duration{}
	for _, step := range plan.Steps {
		since, was := r.wanted[step.key()]
		if !was {
			since = elapsed
		}
		wanted[step.key()] = since
	}
	r.wanted = wanted
	for _, assumption := range plan.Assumes() {
		r.assumed[assumption] = elapsed
	}
}

// mayAsk reports whether a plan is fit to be the only question. On busy machines a status may come late, or lack the
// waits that only a leader knows of. A plan from such a status would leave out words that are then needed.
func (r *Run) mayAsk(statuses Statuses, plan Plan, step Step, elapsed time.Duration) bool {
	for assumption, last := range r.assumed {
		if elapsed-last < steady && !slices.Contains(plan.Assumes(), assumption) {
			return false
		}
	}
	return statuses.complete() || elapsed-r.wanted[step.key()] >= takesEffect
}

// due returns the first of the steps that were tried least, so that one which does not help holds no other up.
func (r *Run) due(plan Plan, elapsed time.Duration) *Step {
	pause := steady
	if plan.needs(r.last) {
		pause = takesEffect
	}
	if len(plan.Steps) == 0 || r.last.Does != "" && elapsed-r.lastGiven < pause {
		return nil
	}
	step := slices.MinFunc(plan.Steps, func(a, b Step) int { return r.tries[a.Does] - r.tries[b.Does] })
	if r.tries[step.Does] >= mostTries || elapsed-r.wanted[step.key()] < steady {
		return nil
	}
	return &step
}

func (r *Run) unshown(step Step) error {
	for _, assumption := range step.Assumes {
		if !slices.Contains(r.agreed.Assumes(), assumption) {
			return &UnshownError{step, "assumes that " + assumption.String()}
		}
	}
	if step.Loses != "" && !slices.Contains(r.agreed.Loses(), step.Loses) {
		return &UnshownError{step, "could lose " + step.Loses}
	}
	return nil
}
