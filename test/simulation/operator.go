package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/operate/recovery"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// This file is an operator who says only what is true. The planner of `homeport recover` chooses every word, and
// operator_facts.go judges what each assumes. So nothing that this operator says excuses a second writer.

// statusWait is how long the operator waits for a status, before taking its region for one that does not answer.
const statusWait = 4 * time.Second

// temper is how far an operator goes.
type temper int

const (
	// patient speaks only if the faults so far may call for a word, orders no takeover, and gives up no write.
	patient temper = iota
	// eager takes any step that the planner offers, and stops a region or the witness if that makes it true.
	eager
)

// standBy has the operator look in at random moments, for as long as the clients work, and take one step each time.
// Unlike the command, it does not wait to see whether a step stays needed: a true word must be safe at any moment.
func (r *run) standBy(plan *rand.Rand, t temper) {
	longestGap := pick(plan, time.Second, 3*time.Second, 15*time.Second, time.Minute)
	// A takeover counts as a fault, so the clients would work for as long as the operator found one to order.
	leaves := r.world.Now() + r.duration + 20*time.Second
	// The next ordeal may demand that nobody speaks, or that a region stays down.
	ordealBegan := r.restedAt
	var lookIn func()
	again := func() { r.world.After(between(plan, 0, longestGap), lookIn) }
	lookIn = func() {
		switch {
		case !r.clients.working || r.world.Now() > leaves || r.restedAt != ordealBegan:
		case t == patient && !r.mayNeedWord():
			again()
		default:
			r.readStatuses(func(statuses recovery.Statuses) { r.takeAnyStep(plan, t, statuses, again) })
		}
	}
	again()
}

func (r *run) takeAnyStep(draw *rand.Rand, t temper, statuses recovery.Statuses, done func()) {
	plan, _ := recovery.Make(statuses, r.recoveryOptions(statuses)) // with an error, it has no steps
	steps := slices.DeleteFunc(plan.Steps, func(step recovery.Step) bool {
		return !r.canBeTrue(step) || t == patient && (ordersTakeover(step) || r.givenUpBy(step).Valid())
	})
	if len(steps) == 0 || !r.clients.working {
		done()
		return
	}
	r.take(pick(draw, steps[0], pick(draw, steps...)), done)
}

func ordersTakeover(step recovery.Step) bool {
	return slices.ContainsFunc(step.Orders, func(o recovery.Order) bool { return o.Request.GetFailover() != nil })
}

// recoveryOptions keeps the side of a fork that serves, which is the one that does not wait. But it follows the
// advice for a side that merely has more, since no run has a rehearsal.
func (r *run) recoveryOptions(statuses recovery.Statuses) recovery.Options {
	options := recovery.Options{Date: r.date()}
	for _, region := range []pb.Region{pb.West, pb.East} {
		if slices.ContainsFunc(statuses[region].GetWaits(), func(w *pb.Wait) bool { return w.Code == pb.WaitForked }) {
			options.Keep = region.Other()
		}
	}
	for _, region := range []pb.Region{pb.East, pb.West} {
		advises := func(w *pb.Wait) bool { return strings.Contains(w.Detail, "Keep "+region.Name()) }
		if slices.ContainsFunc(statuses[region].GetWaits(), advises) {
			options.Keep = region
		}
	}
	return options
}

// awaitWithOperator is await, while the operator runs `homeport recover`. But if the faults so far call for no word,
// the cluster must get there by itself.
func (r *run) awaitWithOperator(what string, try func() error) bool {
	if !r.mayNeedWord() {
		return r.await(what+", with no operator,", try)
	}
	return r.awaitRecovery(what, try)
}

func (r *run) awaitRecovery(what string, try func() error) bool {
	command := &recoverCommand{run: r}
	return r.await(what, func() error {
		err := try()
		if err != nil {
			command.advance()
		}
		return err
	})
}

// recoverCommand is `homeport recover`. If it ends with an error, the operator runs it again, as it advises.
type recoverCommand struct {
	*run
	underWay *recovery.Run
	began    time.Duration
}

// advance reads the statuses once, and takes the step that is due, if that is true. It stops no region.
func (c *recoverCommand) advance() {
	ended := false
	done := func() { ended = true }
	c.readStatuses(func(statuses recovery.Statuses) {
		if step := c.next(statuses); step != nil && c.canBeTrue(*step) && len(c.running(needsDown(*step))) == 0 {
			c.take(*step, done)
		} else {
			done()
		}
	})
	c.world.RunUntil(recoveryLimit, func() bool { return ended })
}

func (c *recoverCommand) next(statuses recovery.Statuses) *recovery.Step {
	if c.underWay == nil {
		c.began = c.world.Now()
		c.underWay = recovery.Begin(c.recoveryOptions(statuses), func(recovery.Plan) error { return nil })
	}
	step, _, err := c.underWay.Next(statuses, c.world.Now()-c.began)
	if err != nil {
		c.log.Warn("RECOVER ended", "error", err)
		c.underWay = nil
	}
	return step
}

// readStatuses asks one node of each region. done runs outside any machine.
func (r *run) readStatuses(done func(recovery.Statuses)) {
	statuses := recovery.Statuses{}
	awaited := len(regions)
	for _, region := range regions {
		ended := false
		end := func(status *pb.StatusResponse) {
			if ended {
				return
			}
			ended = true
			if status != nil {
				statuses[region] = status
			}
			awaited--
			if awaited == 0 {
				r.world.After(0, func() { done(statuses) })
			}
		}
		request := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}}
		r.clients.send(region, request, func(call *history.Call) { end(call.Response.GetStatus()) })
		r.world.After(statusWait, func() { end(nil) })
	}
}

// take makes true what a step assumes, and gives its orders.
func (r *run) take(step recovery.Step, done func()) {
	r.log.Warn("STEP", "does", step.Does, "assumes", step.Assumes)
	r.steps++
	f := &fault{run: r, region: needsDown(step)}
	give := func(answered func(*history.Call)) {
		for _, assumption := range step.Assumes {
			r.makeTrue(assumption)
		}
		f.orderInTurn(step.Orders, func(last *history.Call) {
			answered(last)
			done()
		})
	}
	if region := r.givenUpBy(step); region.Valid() {
		f.noteLasting(history.GivenUp, region)
	}
	if region := r.forkLostWithoutLog(step); region.Valid() {
		f.noteLasting(history.GivenUp, region)
	}
	if f.region.Valid() {
		f.keepDown(false, give)
		return
	}
	survivor := step.Orders[0].Region
	rivals := !r.reinstated(survivor)
	give(func(answer *history.Call) {
		if rivals && answer.Request.GetFailover().GetConfirmDown() && !answer.NotApplied() {
			f.noteLasting(history.Rivals, survivor.Other()) // as in keepDown, though only former machines are down
		}
	})
}

// needsDown returns the region that a step says is down, if any.
func needsDown(step recovery.Step) pb.Region {
	for _, assumption := range step.Assumes {
		if assumption.Fact == recovery.RegionDown {
			return assumption.Region
		}
	}
	return 0
}

// givenUpBy returns the region that a step lets old disks take over from, if any. The command warns of what that loses.
func (r *run) givenUpBy(step recovery.Step) pb.Region {
	takesOver := needsDown(step).Valid() || strings.Contains(step.Loses, "even `both` writes")
	for _, assumption := range step.Assumes {
		if takesOver && assumption.Fact == recovery.NothingElseLeft && !r.disksCurrent(assumption.Region) {
			return assumption.Region.Other()
		}
	}
	return 0
}

// forkLostWithoutLog returns the region whose side of a fork a step gives up, if it has abandoned a log since the last rest.
func (r *run) forkLostWithoutLog(step recovery.Step) pb.Region {
	order := step.Orders[0]
	if order.Request.GetVouch().GetFor() != "fork" {
		return 0
	}
	for id := range uint32(r.shards) {
		if loser := order.Region.Other(); r.history.AbandonedUntil[pb.LogName(loser, id)] > r.restedAt {
			return loser
		}
	}
	return 0
}

func (f *fault) orderInTurn(orders []recovery.Order, done func(last *history.Call)) {
	f.order(orders[0].Region, orders[0].Request, func(answer *history.Call) {
		if len(orders) == 1 {
			done(answer)
		} else {
			f.later(0, func() { f.orderInTurn(orders[1:], done) })
		}
	})
}
