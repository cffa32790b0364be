package reconcile

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Action is a decision on a stranded write.
type Action int

const (
	// Replay makes the write again unless its records have changed.
	Replay Action = iota
	// ForceReplay makes it again regardless.
	ForceReplay
	// ForceInOrder does so unless a later write of the ledger has been made again in one of its records, or it is
	// the creation of a tenant whose name another has.
	ForceInOrder
	// Discard closes it unmade.
	Discard
)

const (
	tenantsAtOnce  = 256
	refusalsKept   = 10
	discardsInTurn = 16
)

// Tally counts what became of the writes.
type Tally struct {
	Replayed   int `json:"replayed"`
	Discarded  int `json:"discarded"`
	Superseded int `json:"superseded"`
	Refused    int `json:"refused"`
	// Refusals are the first few.
	Refusals []Refusal `json:"refusals,omitempty"`
}

// Refusal says why one write was left as it was.
type Refusal struct {
	ID     string `json:"id"`
	Reason string `json:"reason"`
}

// Resolve applies the action to each tenant's writes in order, since a write may build on the one
// before it. A refusal of one write is counted; trouble with the cluster ends the work.
func (c Choice) Resolve(ctx context.Context, cluster *client.Client, action Action, progress func(done int)) (Tally, error) {
	var (
		mu    sync.Mutex
		tally Tally
		done  int
	)
	working, inner := errgroup.WithContext(ctx)
	working.SetLimit(tenantsAtOnce)
	for tenant, ids := range c.runs(action) {
		working.Go(func() error {
			// Either region would do, but the other would add a round trip to each write in turn.
			known, _ := cluster.Tenant(inner, tenant)
			for _, id := range ids {
				request := &pb.ResolveRequest{Id: id, Discard: action == Discard, Brief: true}
				request.Force, request.InOrder = action == ForceReplay || action == ForceInOrder, action == ForceInOrder
				w, err := resolve(inner, cluster, known.GetOwner(), request)
				if err != nil && !aboutTheWrite(err) {
					return fmt.Errorf("stopped at tenant %s: %w", tenant, err)
				}
				mu.Lock()
				tally.add(id, w, err)
				done++
				progress(done)
				mu.Unlock()
			}
			return nil
		})
	}
	err := working.Wait()
	return tally, err
}

// runs yields the ids that are to be decided one after another. Discards need no order, and each waits for the other
// region, so a tenant's are split up.
func (c Choice) runs(action Action) iter.Seq2[string, []string] {
	if action != Discard {
		return maps.All(c)
	}
	return func(yield func(string, []string) bool) {
		for tenant, ids := range c {
			for run := range slices.Chunk(ids, discardsInTurn) {
				if !yield(tenant, run) {
					return
				}
			}
		}
	}
}

func resolve(
	ctx context.Context, cluster *client.Client, owner pb.Region, request *pb.ResolveRequest,
) (*pb.StrandedWrite, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ended := make(chan client.Result, 1)
	cluster.Send(client.Call{
		Request: &pb.Request{Body: &pb.Request_Resolve{Resolve: request}}, Prefer: owner,
		Done: func(r client.Result) { ended <- r },
	})
	result := <-ended
	if result.Err != nil {
		return nil, result.Err
	}
	return result.Response.GetResolved(), nil
}

func aboutTheWrite(err error) bool {
	switch client.Code(err) {
	case pb.Code_CODE_PRECONDITION_FAILED, pb.Code_CODE_CONFLICT, pb.Code_CODE_NOT_FOUND, pb.Code_CODE_TENANT_NOT_FOUND, pb.Code_CODE_TOO_LARGE,
		pb.Code_CODE_QUOTA_EXCEEDED:
		return true
	}
	return false
}

func (t *Tally) add(id string, w *pb.StrandedWrite, refusal error) {
	switch w.GetState() {
	case pb.StrandedState_STRANDED_STATE_REPLAYED:
		t.Replayed++
	case pb.StrandedState_STRANDED_STATE_DISCARDED:
		t.Discarded++
	case pb.StrandedState_STRANDED_STATE_SUPERSEDED:
		t.Superseded++
	default:
		t.Refused++
		if t.Refused <= refusalsKept {
			t.Refusals = append(t.Refusals, Refusal{id, fmt.Sprint(refusal)})
		}
	}
}

// ExplainConflicts gives the first few reasons why the servers have left some of a filter's items open.
func (t *Tally) ExplainConflicts(ctx context.Context, cluster *client.Client, f Filter) error {
	if t.Refused == 0 {
		return nil
	}
	f.State = Open
	for w, err := range Writes(ctx, cluster, f) {
		if err != nil || len(t.Refusals) == refusalsKept {
			return err
		}
		if w.Conflict == 0 { // It has reached the ledger since.
			continue
		}
		code := pb.Code_CODE_PRECONDITION_FAILED
		if w.Conflict == pb.StrandedConflict_STRANDED_CONFLICT_QUOTA {
			code = pb.Code_CODE_QUOTA_EXCEEDED
		}
		t.Refusals = append(t.Refusals, Refusal{w.Id, pb.Errorf(code, "%s", w.Conflict.Explain(w.ConflictKey)).Error()})
	}
	return nil
}
