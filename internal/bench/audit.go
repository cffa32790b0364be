package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The audit has this many tenants under way, and this many reads of each. It takes more if they have fewer records.
const (
	auditTenants = 64
	auditReads   = 64
)

// audit waits for the cluster to come to rest. It then makes sure that every acknowledged write is
// in the data or the ledger, and that the regions hold the same.
func (r *run) audit(ctx context.Context) error {
	if err := r.await(ctx, "for the last answers", func() bool { return r.unanswered.Load() == 0 }); err != nil {
		return err
	}
	// A status may be older than the last write, so rest must last until there has been another.
	restless := r.now()
	if err := r.await(ctx, "for both regions to serve and catch up", func() bool {
		if !r.atRest(pb.East) || !r.atRest(pb.West) {
			restless = r.now()
		}
		return r.now()-restless > r.watchGap()+2*statusGap
	}); err != nil {
		return err
	}
	r.say("audit: reading back every key that was written")
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(auditTenants * max(1, auditReads/max(r.Workload.RecordsPerTenant, 2)))
	for _, t := range r.tenants {
		group.Go(func() error {
			if err := r.auditTenant(inner, t); err != nil {
				return fmt.Errorf("tenant %s: %w", t.name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if r.Part == 0 {
		if err := r.compareDigests(ctx); err != nil {
			return err
		}
	}
	r.note(func(v *results.Verdict) { v.Converged = true })
	return nil
}

func (r *run) await(ctx context.Context, what string, done func() bool) error {
	for told := time.Now(); !done(); {
		if !clock.Sleep(ctx, statusGap) {
			return fmt.Errorf("waited in vain %s (%s)", what, r.describeRegions())
		}
		if time.Since(told) > progressGap {
			r.say("audit: waiting %s; %s", what, r.describeRegions())
			told = time.Now()
		}
	}
	return nil
}

func (r *run) atRest(region pb.Region) bool {
	s := r.statuses[region].Load()
	return s.GetState() == "serving" && s.Deposed == 0 && s.ShardsSilent == 0 && s.Link.GetUp() && s.Link.BacklogEvents == 0
}

func (r *run) auditTenant(ctx context.Context, t *tenant) error {
	end, token, err := r.agreedEnd(ctx, t)
	if err != nil {
		return err
	}
	ledger, err := r.ledger(ctx, t, end)
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, w := range t.order.Close(end, ledger) {
		r.lost(t, "write %d was acknowledged at %v, but the tenant ends at %v and the ledger lacks it", w.Serial, w.At, end)
	}
	r.note(func(v *results.Verdict) {
		v.Stranded += uint64(len(ledger))
		v.Unjudged += t.order.Unjudged
	})
	return r.readBack(ctx, t, end, token)
}

// agreedEnd returns the end of a tenant's order, and its token, once both regions show the same.
func (r *run) agreedEnd(ctx context.Context, t *tenant) (oracle.Position, string, error) {
	t.mu.Lock()
	acknowledged := t.latest.at
	t.mu.Unlock()
	// Any replica may answer, and one that is behind would make writes look lost.
	for deadline := time.Now().Add(min(answerTimeout, r.Timeout/4)); ; {
		east, eastErr := r.newest(ctx, pb.East, t, "")
		west, westErr := r.newest(ctx, pb.West, t, "")
		if err := errors.Join(eastErr, westErr); err != nil {
			return oracle.Position{}, "", err
		}
		end := oracle.Position{Epoch: east.Epoch, Seq: east.Seq}
		other := oracle.Position{Epoch: west.Epoch, Seq: west.Seq}
		if end == other && (end.Compare(acknowledged) >= 0 || time.Now().After(deadline)) {
			return end, east.Token, nil
		}
		if !clock.Sleep(ctx, statusGap) {
			return end, "", fmt.Errorf("east ends at %v and west at %v", end, other)
		}
	}
}

// ledger returns the tenant's stranded writes of this run.
func (r *run) ledger(ctx context.Context, t *tenant, end oracle.Position) ([]oracle.Filed, error) {
	t.mu.Lock()
	untouched := t.order.Untouched()
	t.mu.Unlock()
	if untouched {
		return nil, nil
	}
	var filed []oracle.Filed
	list := &pb.ListStrandedRequest{Tenant: pb.NilIfEmpty(t.name), Limit: limits.PageItems}
	for {
		response, err := r.insist(ctx, ownerOf(end.Epoch), &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}})
		if err != nil {
			return nil, err
		}
		for _, item := range response.GetListStranded().GetItems() {
			if serial, ours := r.serialOf(t, item.IdempotencyKey); ours {
				filed = append(filed, oracle.Filed{At: oracle.Position{Epoch: item.Epoch, Seq: item.Seq}, Serial: serial})
				r.checkFiled(t, item, serial)
			}
		}
		list.Cursor = response.GetListStranded().GetNext()
		if list.Cursor == "" {
			return filed, nil
		}
	}
}

// checkFiled makes sure that an item of the ledger holds its own write's documents.
func (r *run) checkFiled(t *tenant, item *pb.StrandedWrite, serial uint32) {
	for _, op := range item.Ops {
		key, _ := oracle.ParseKey(op.Key)
		if stamp, err := oracle.Open(op.Value, t.seal, key); len(op.Value) > 0 &&
			(err != nil || stamp != oracle.Stamp{Run: r.id, Serial: serial}) {
			r.wrong(t, "item %s of the ledger does not hold what write %d saved under %s", item.Id, serial, op.Key)
		}
	}
	if len(item.Ops) == 0 {
		r.wrong(t, "item %s of the ledger is empty", item.Id)
	}
}

// readBack reads every key that the run wrote, from the two regions in turn. The lock is held.
func (r *run) readBack(ctx context.Context, t *tenant, end oracle.Position, token string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(auditReads)
	region := pb.East
	for key, want := range t.order.Written(end) {
		region = region.Other()
		from := region
		group.Go(func() error {
			response, err := r.insist(ctx, from, getRequest(t, key, token))
			refusal, _ := errors.AsType[*pb.Error](err)
			if err != nil && refusal.GetCode() != pb.Code_CODE_NOT_FOUND {
				return err
			}
			if seen, whole := r.sightOf(t, key, client.Result{Response: response, Err: refusal}); whole &&
				seen.Version != want {
				r.lost(t, "at the end %s holds %v under %s, not %v", from.Name(), seen.Version, oracle.KeyName(key), want)
			}
			return nil
		})
	}
	return group.Wait()
}

// compareDigests tries a few times, since other parts may still be settling their last writes.
func (r *run) compareDigests(ctx context.Context) error {
	r.say("audit: comparing the regions' digests")
	for try := 1; ; try++ {
		var digests [pb.West + 1]*pb.Response
		var group errgroup.Group
		for _, region := range []pb.Region{pb.East, pb.West} {
			group.Go(func() (err error) {
				digests[region], err = r.insist(ctx, region, &pb.Request{
					Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}},
				})
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		east, west := digests[pb.East].GetDigest(), digests[pb.West].GetDigest()
		if east.GetDigest() == west.GetDigest() && east.GetRecords() == west.GetRecords() &&
			east.GetTenants() == west.GetTenants() {
			return nil
		}
		if try == 4 || !clock.Sleep(ctx, time.Duration(try*try)*statusGap*time.Duration(r.Parts)) {
			return fmt.Errorf("the digests differ: east has {%v} and west {%v}", east, west)
		}
	}
}
