package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	loadCommitBytes = 256 << 10
	// What all the generators together have under way grows with the cluster. A tenant spends much of
	// its turn waiting for the other region, so any fixed amount would be a fixed rate.
	leastLoadBytes    = 32 << 20
	loadBytesPerShard = 768 << 10
	// commitsAhead is how far the load of a large tenant may run ahead of the other region.
	commitsAhead = 128
	// lookAgainGap is the pause before a replica that was behind is asked again.
	lookAgainGap = 20 * time.Millisecond
)

// load makes sure that both regions hold the data of this part's tenants.
//
// A tenant's sequence number tells how far its load got, so an interrupted load resumes, and a
// finished one costs three reads. A tenant counts as loaded only once the other region has it, which
// also keeps the load from outrunning the link.
func (r *run) load(ctx context.Context) error {
	w := r.Workload
	for _, rank := range w.Split(r.Part, r.Parts) {
		name := w.TenantName(rank)
		r.tenants = append(r.tenants, &tenant{
			name: name, rank: rank, seal: oracle.Seal(name), keyBytes: w.KeyBytes,
			records: w.Records(rank), shape: oracle.Shapes[w.Shape(rank)],
		})
	}
	perCommit := min(max(loadCommitBytes/w.ValueBytes.Mean(), 1), limits.CommitOps)
	commitBytes := 1 + min(perCommit, w.RecordsPerTenant)*w.ValueBytes.Mean()
	status, err := r.insist(ctx, pb.East, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}})
	if err != nil {
		return err
	}
	loadBytes := max(leastLoadBytes, loadBytesPerShard*int(status.GetStatus().GetShardCount()))

	var tenants, records atomic.Int64
	started := time.Now()
	tell := func() {
		elapsed := time.Since(started).Seconds()
		r.say("load %5.0f s  %d of %d tenants ready; %d records written, %.0f a second",
			elapsed, tenants.Load(), len(r.tenants), records.Load(), float64(records.Load())/elapsed)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(max(loadBytes/commitBytes/r.Parts, 4), 4096))
	go func() {
		for clock.Sleep(ctx, progressGap) {
			tell()
		}
	}()
	for _, t := range r.tenants {
		group.Go(func() error {
			if err := r.loadTenant(ctx, t, perCommit, &records); err != nil {
				return fmt.Errorf("loading tenant %s: %w", t.name, err)
			}
			tenants.Add(1)
			return nil
		})
		if ctx.Err() != nil {
			break
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	tell()
	return nil
}

func (r *run) loadTenant(ctx context.Context, t *tenant, perCommit int, written *atomic.Int64) error {
	found, err := r.findOrCreate(ctx, t)
	if err != nil {
		return err
	}
	records, after := t.records, ""
	commits := uint64((records + perCommit - 1) / perCommit)
	for seq := found.Seq; seq < commits; seq++ {
		first := int(seq) * perCommit
		commit := r.loadCommit(t, first, min(first+perCommit, records))
		response, err := r.insist(ctx, found.Owner, &pb.Request{Body: &pb.Request_Commit{Commit: commit}})
		if err != nil {
			return err
		}
		if got := response.GetCommit().GetSeq(); got != seq+1 {
			return fmt.Errorf("commit %d of the load was given seq %d; is something else writing to it?", seq+1, got)
		}
		after = response.GetCommit().GetToken()
		written.Add(int64(len(commit.Ops)))
		if (seq+1)%commitsAhead != 0 {
			continue
		}
		if _, err := r.newest(ctx, found.Owner.Other(), t, after); err != nil {
			return err
		}
	}
	page, err := r.newest(ctx, found.Owner, t, after)
	// Without a token a follower may show an earlier prefix, and every write of the run would seem to follow a gap.
	for err == nil && page.Seq < found.Seq && clock.Sleep(ctx, lookAgainGap) {
		page, err = r.newest(ctx, found.Owner, t, after)
	}
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if _, err := r.newest(ctx, found.Owner.Other(), t, page.Token); err != nil {
		return err
	}
	return r.adopt(t, page, page.Seq > commits)
}

// findOrCreate returns a tenant with all the writes that its owner has committed.
func (r *run) findOrCreate(ctx context.Context, t *tenant) (*pb.Tenant, error) {
	home := r.Workload.Home(t.rank)
	get := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: t.name, Latest: true}}}
	response, err := r.insist(ctx, home, get)
	if response.GetTenant().GetOwner() == home.Other() {
		response, err = r.insist(ctx, home.Other(), get)
	}
	if errors.Is(err, client.ErrTenantNotFound) {
		create := &pb.CreateTenantRequest{Tenant: t.name, Home: home}
		response, err = r.insist(ctx, home, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}})
		return response.GetCreateTenant().GetTenant(), err
	}
	return response.GetTenant(), err
}

// loadCommit puts the keys from first up to end. It is the same in every run.
func (r *run) loadCommit(t *tenant, first, end int) *pb.CommitRequest {
	keys := make([]uint32, end-first)
	for i := range keys {
		keys[i] = uint32(first + i)
	}
	random := rand.New(rand.NewPCG(t.seal, uint64(first)))
	return &pb.CommitRequest{
		Tenant: t.name, IdempotencyKey: pb.NilIfEmpty(fmt.Sprintf("load-%d-%d", t.rank, first)),
		Ops: puts(t, keys, oracle.Stamp{}, r.Workload.ValueBytes, random),
	}
}

// newest returns a page with the tenant's newest key, if it has any.
func (r *run) newest(ctx context.Context, region pb.Region, t *tenant, after string) (*pb.ListResponse, error) {
	list := &pb.ListRequest{Tenant: t.name, Limit: 1, After: pb.NilIfEmpty(after)}
	for deadline := time.Now().Add(10 * time.Second); ; {
		response, err := r.insist(ctx, region, &pb.Request{Body: &pb.Request_List{List: list}})
		// A new tenant with no records has no token to wait for, so this region may not have it yet.
		if errors.Is(err, client.ErrTenantNotFound) && time.Now().Before(deadline) && clock.Sleep(ctx, lookAgainGap) {
			continue
		}
		if page := response.GetList(); err != nil || len(page.GetItems()) > 0 || page.GetNext() == "" {
			return page, err
		}
		list.Cursor = response.GetList().GetNext()
	}
}

// adopt starts the tenant's order from the page with its newest key. A tenant is used if an earlier run has written to it.
func (r *run) adopt(t *tenant, page *pb.ListResponse, used bool) error {
	records := uint32(t.records)
	next, oldest := records, uint32(0)
	if used {
		next = 0
		if len(page.Items) > 0 {
			newest, ok := oracle.ParseKey(page.Items[0].Key)
			if !ok {
				return fmt.Errorf("it holds the key %q, which the benchmark did not write", page.Items[0].Key)
			}
			next = newest + 1
		}
		oldest = next - min(next, records)
	}
	at := oracle.Position{Epoch: page.Epoch, Seq: page.Seq}
	t.epoch.Store(page.Epoch)
	t.oldest.Store(oldest)
	t.next.Store(next)
	t.latest = token{text: page.Token, at: at, key: max(next, 1) - 1}
	t.order = oracle.NewOrder(oracle.Start{At: at, Next: next, Used: used, Oldest: oldest}, r.TwoSites,
		func(format string, args ...any) { r.wrong(t, format, args...) })
	return nil
}
