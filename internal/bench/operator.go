package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// operationGap is how often an operation is asked for its progress.
const operationGap = 100 * time.Millisecond

// order carries out a failover, a failback or a move, as an operator would: one that is refused
// because the cluster is not ready is tried again, and timed from the try that is accepted.
func (r *run) order(ctx context.Context, e workload.Event, index int) {
	var outcome results.Event
	var err error
	for {
		outcome = results.Event{Event: e}
		outcome.AtS = r.now().Seconds()
		if e.Do == workload.Failover {
			err = r.failOver(ctx, &outcome)
		} else {
			err = r.move(ctx, &outcome)
		}
		notReady := client.Code(err).Passing() || errors.Is(err, client.ErrConflict)
		if !notReady || r.now() > r.Workload.Length() || !clock.Sleep(ctx, time.Second) {
			break
		}
	}
	outcome.DoneAtS = max(outcome.DoneAtS, outcome.AtS)
	if err != nil {
		outcome.Error = err.Error()
		r.say("event %5.1f s  %v failed: %v", r.now().Seconds(), e, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.raw.Events[index] = outcome
}

func (r *run) failOver(ctx context.Context, e *results.Event) error {
	from, _ := pb.ParseRegion(e.From)
	if r.statuses[from.Other()].Load().GetDeposed() == from {
		return nil // the cluster did it by itself
	}
	failover := &pb.FailoverRequest{From: from, ConfirmDown: r.TwoSites, UnixMs: time.Now().UnixMilli()}
	return r.operate(ctx, from.Other(), &pb.Request{Body: &pb.Request_Failover{Failover: failover}}, e)
}

func (r *run) move(ctx context.Context, e *results.Event) error {
	to, _ := pb.ParseRegion(e.To)
	if s := r.statuses[to.Other()].Load(); s.GetDeposed() == to || !s.GetLink().GetUp() {
		return pb.Errorf(pb.Code_CODE_CONFLICT, "%s is deposed or out of reach", e.To)
	}
	away, others, err := r.ownedBy(ctx, to.Other())
	if err != nil {
		return err
	}
	names, request := away, &pb.Request{Body: &pb.Request_Failback{Failback: &pb.FailbackRequest{To: to}}}
	if e.Do == workload.MoveTenants {
		names = append(away, others...)[:min(e.Count, len(away)+len(others))]
		request.Body = &pb.Request_Move{Move: &pb.MoveRequest{To: to, Tenants: names}}
	}
	if len(names) == 0 {
		return nil
	}
	pauses := r.watchPauses(ctx, names, to)
	e.AtS = r.now().Seconds()
	err = r.operate(ctx, to.Other(), request, e)
	e.Pauses = pauses()
	return err
}

// ownedBy returns the workload's tenants that a region owns: those away from home, and the others,
// each in an order drawn from the seed.
func (r *run) ownedBy(ctx context.Context, owner pb.Region) (away, others []string, err error) {
	homes := map[string]pb.Region{}
	for list := (&pb.ListTenantsRequest{Owner: owner, Limit: limits.PageItems}); ; {
		result := r.ask(ctx, owner, answerTimeout, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: list}})
		if result.Err != nil {
			return nil, nil, result.Err
		}
		page := result.Response.GetListTenants()
		for _, t := range page.GetItems() {
			homes[t.Name] = t.Home
		}
		list.Cursor = page.GetNext()
		if list.Cursor == "" {
			break
		}
	}
	for _, rank := range rand.New(rand.NewPCG(uint64(r.Workload.Seed), 0)).Perm(r.Workload.AllTenants()) {
		switch name := r.Workload.TenantName(rank); homes[name] {
		case owner.Other():
			away = append(away, name)
		case owner:
			others = append(others, name)
		}
	}
	return away, others, nil
}

// operate starts an operation and follows it to its end.
func (r *run) operate(ctx context.Context, region pb.Region, request *pb.Request, e *results.Event) error {
	result := r.ask(ctx, region, 30*time.Second, request)
	if result.Err != nil {
		return result.Err
	}
	operation := result.Response.GetOperation()
	for operation.GetState() == "running" && !operation.AwaitsRejoin() {
		clock.Sleep(ctx, operationGap)
		response, err := r.insist(ctx, region, &pb.Request{
			Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: operation.Id}},
		})
		if err != nil {
			return fmt.Errorf("operation %s: %s", operation.Id, err.Error()) // unwrapped, it would pass for a refusal of the order
		}
		operation = response.GetOperation()
	}
	e.DoneAtS, e.Tenants = r.now().Seconds(), operation.GetDone()
	if operation.GetState() != "done" {
		return fmt.Errorf("operation %s is not done: %s", operation.GetId(), operation.GetDetail())
	}
	return nil
}
