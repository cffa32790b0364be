package failover

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/region/failover/failoverpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A replay makes one run through the ledger of each shard, a step at a time (shard/apply/ledger_bulk_replay.go). The router takes
// each step to the region that owns the tenant which the run has reached, so a move makes it miss nothing.
//
// The runs are saved a few times a second, and a later leader repeats the steps since. A takeover may strand replays
// and so open their items again, behind a run. That run then begins anew.

// deliverEvery is how often a run waits until the other region has its replays. So they add at most that to the lag.
const deliverEvery = 400 * time.Millisecond

// replaying is a leader's memory of a replay. The next leader does without it.
type replaying struct {
	steps    map[uint32]*stepping // by shard
	underWay int
	tallied  machine.Instant
}

// stepping is how one shard is getting on.
type stepping struct {
	underWay             bool
	notBefore, delivered machine.Instant
	// obstacle is why the last step failed, and conflicts is when an unbroken run of conflicts began.
	obstacle  string
	conflicts machine.Instant
}

func (j *job) isReplay() bool { return j.record.GetOperation().GetKind() == kindReplay }

// replay begins one, for a tenant or for all, unless the same is running. The survey gives it a total to start with.
func (l *leadership) replay(actor, tenant string, reply func(*pb.Response)) {
	l.shards.Survey(func(shards []*pb.ShardStatus) {
		running := slices.DeleteFunc(slices.Clone(l.jobs), func(j *job) bool { return !j.isReplay() || !j.running() })
		same := slices.IndexFunc(running, func(j *job) bool { return j.record.Operation.Tenant == tenant })
		var j *job
		switch {
		case l.over():
			reply(leaderChanged().Response())
		case same >= 0:
			j = running[same]
		case !l.lease.Holds(l.lease.Standing().Term):
			reply(pb.Errorf(pb.Code_CODE_FENCED, "%s has no lease; send this to %s, or try again",
				l.region.Name(), l.region.Other().Name()).Response())
		case len(running) >= limits.RunningOperations:
			reply(pb.Errorf(pb.Code_CODE_OVERLOADED, "%d replays are under way; wait for one to end", len(running)).Response())
		default:
			j = l.beginReplay(actor, tenant, shards)
		}
		if j != nil {
			j.callers, j.dirty = append(j.callers, reply), true
			l.save(j)
		}
	})
}

func (l *leadership) beginReplay(actor, tenant string, shards []*pb.ShardStatus) *job {
	record := &failoverpb.Record{
		Operation: &pb.Operation{Kind: kindReplay, Tenant: tenant},
		Term:      l.lease.Standing().Term,
		Order:     l.m.Random() | 1,
		Actor:     actor,
	}
	if tenant != "" {
		record.Runs = []*failoverpb.ReplayRun{{Shard: pb.ShardOf(tenant, len(shards))}}
	} else {
		for shard, report := range shards {
			open := report.GetStrandedOpen() + report.GetCreationsOpen()
			record.Runs = append(record.Runs, &failoverpb.ReplayRun{Shard: uint32(shard), OpenBefore: open})
		}
	}
	j := l.begin(record, nil)
	j.tallyReplay()
	detail := fmt.Sprintf("the clean writes of %s, as operation %s", cmp.Or(tenant, "every tenant"), record.Operation.Id)
	l.directory.Audit(actor, kindReplay, detail)
	return j
}

func hasEnded(run *failoverpb.ReplayRun) bool {
	return run.Refusal != "" || run.SoFar != nil && len(run.SoFar.Next) == 0
}

// advanceReplay fills the window with steps, and brings the operation up to date if that is due.
func (l *leadership) advanceReplay(j *job) {
	now, r := l.m.Now(), &j.replaying
	if term := l.lease.Standing().Term; term != j.record.Term {
		j.record.Term = term
		for _, run := range j.record.Runs {
			beginAnew(run)
		}
	}
	ended := true
	for _, run := range j.record.Runs {
		if hasEnded(run) {
			continue
		}
		ended = false
		if r.underWay >= window {
			break
		}
		if s := r.of(run); !s.underWay && now >= s.notBefore {
			l.step(j, run, s)
		}
	}
	if ended || now.Sub(r.tallied) >= tickEvery {
		r.tallied = now
		j.tallyReplay()
	}
	if ended {
		j.endReplay()
	}
}

func (r *replaying) of(run *failoverpb.ReplayRun) *stepping {
	if r.steps == nil {
		r.steps = map[uint32]*stepping{}
	}
	if r.steps[run.Shard] == nil {
		r.steps[run.Shard] = &stepping{}
	}
	return r.steps[run.Shard]
}

func beginAnew(run *failoverpb.ReplayRun) {
	if run.SoFar != nil {
		run.OpenBefore = run.SoFar.Open + run.SoFar.Replayed
		run.SoFar = nil
	}
}

func (l *leadership) step(j *job, run *failoverpb.ReplayRun, s *stepping) {
	now, from := l.m.Now(), run.SoFar
	step := &pb.ReplayStep{
		Order: j.record.Order, Shard: run.Shard, Tenant: j.record.Operation.Tenant,
		From: from.GetNext(), OwnerOf: from.GetOwnerOf(),
	}
	s.delivered = cmp.Or(s.delivered, now)
	step.AwaitDelivery = now.Sub(s.delivered) >= deliverEvery
	s.underWay = true
	j.replaying.underWay++
	l.shards.Do(j.record.Actor, &pb.Request{Body: &pb.Request_ReplayStep{ReplayStep: step}}, func(lent *pb.Response) {
		answer := lent.CloneVT()
		l.m.Soon(func() { // The answer may have come at once, in the middle of advanceReplay.
			s.underWay = false
			j.replaying.underWay--
			if l.over() || !j.running() || run.SoFar != from {
				return
			}
			if step.AwaitDelivery && answer.GetError() == nil {
				s.delivered = l.m.Now()
			}
			s.answered(l.m.Now(), run, answer)
			l.advance(j)
		})
	})
}

// answered takes a step's answer. Only a conflict that lasts ends a run early: every other obstacle is waited out.
func (s *stepping) answered(now machine.Instant, run *failoverpb.ReplayRun, answer *pb.Response) {
	made, before := answer.GetReplayedStep(), run.SoFar
	s.obstacle = answer.GetError().GetDetail()
	if answer.GetError().GetCode() == pb.Code_CODE_CONFLICT {
		s.conflicts = cmp.Or(s.conflicts, now)
	} else {
		s.conflicts = 0
	}
	switch {
	case s.conflicts != 0 && now.Sub(s.conflicts) >= timeout:
		run.Refusal = s.obstacle
	case made == nil:
		s.notBefore = now.Add(tickEvery)
	case before == nil:
		run.SoFar = made
	case made.ExactTerm != before.ExactTerm:
		beginAnew(run)
	default:
		made.Replayed += before.Replayed
		made.Conflicting += before.Conflicting
		made.StrandedComplete = made.StrandedComplete && before.StrandedComplete
		run.SoFar = made
	}
}

// tallyReplay adds up the runs, and has the record saved if the sums have changed.
func (j *job) tallyReplay() {
	var done, conflicting, total uint64
	var detail string
	for _, run := range j.record.Runs {
		if made := run.SoFar; made == nil {
			total += run.OpenBefore
		} else {
			done += made.Replayed
			leftOpen := min(made.Conflicting, made.Open) // A replay may close an item that was passed over.
			conflicting += leftOpen
			total += made.Replayed + made.Open - leftOpen
		}
		if obstacle := j.replaying.of(run).obstacle; obstacle != "" && detail == "" && !hasEnded(run) {
			detail = fmt.Sprintf("waiting for shard %d: %s", run.Shard, obstacle)
		}
	}
	o := j.record.Operation
	j.dirty = j.dirty || o.Done != done || o.Conflicting != conflicting || o.Total != total || o.Detail != detail
	o.Done, o.Total = done, total
	o.Conflicting, o.Detail = conflicting, detail
}

func (j *job) endReplay() {
	o, runs := j.record.Operation, j.record.Runs
	j.record.Runs = nil
	if i := slices.IndexFunc(runs, func(run *failoverpb.ReplayRun) bool { return run.Refusal != "" }); i >= 0 {
		j.end(stateFailed, fmt.Sprintf("shard %d was given up: %s", runs[i].Shard, runs[i].Refusal))
		return
	}
	var notes []string
	if o.Conflicting > 0 {
		notes = append(notes, fmt.Sprintf("writes that conflict, and are still open: %d", o.Conflicting))
	}
	if slices.ContainsFunc(runs, func(run *failoverpb.ReplayRun) bool { return !run.SoFar.StrandedComplete }) {
		notes = append(notes, "the ledger was not complete, so replay again once both regions are serving")
	}
	o.Total = o.Done
	j.end(stateDone, strings.Join(notes, "; "))
}
