package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An ordinary read proves nothing about the present: its replica may be a moment behind, and its region any time behind
// the tenant's owner. So whatever these tools report rests on a quorum read in a region that owns the tenant and holds
// its lease.

const (
	// regionWait is how long one region is given before the other is asked.
	regionWait = 3 * time.Second
	ownerPause = 100 * time.Millisecond
)

func latestTenant(name, after string) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{
		Tenant: name, After: pb.NilIfEmpty(after), Latest: true,
	}}}
}

// glance returns a tenant as some region has it. It waits for none of the client's writes, which atOwner is there to
// judge.
func (c Cluster) glance(ctx context.Context, name string) (*pb.Tenant, error) {
	response, err := c.Client.Do(ctx, &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: name}}})
	return response.GetTenant(), err
}

// atOwner returns a tenant as its owner has it now. It waits out a takeover or a move, as a write would. If after is a
// token, it fails unless that write is in force.
func (c Cluster) atOwner(ctx context.Context, name, after string) (*pb.Tenant, error) {
	// The likely owner is asked first, since the other region may be dead.
	known, _ := c.glance(ctx, name)
	region := c.Regions[0]
	if known != nil {
		region = known.Owner
	}
	var why error
	absent := map[pb.Region]error{}
	for began := time.Now(); time.Since(began) < limits.CallTimeout && ctx.Err() == nil; region = region.Other() {
		response, err := c.askRegion(ctx, region, name, after)
		switch t := response.GetTenant(); {
		case err == nil && t.Owner == region && !response.Unconfirmed:
			return t, nil
		case err == nil && why == nil:
			why = fmt.Errorf("%s does not hold the right to write it", region.Name())
		case errors.Is(err, client.ErrTenantNotFound):
			absent[region] = err
			if len(absent) == 2 {
				return nil, err
			}
		case err != nil && !client.Code(err).Passing():
			return nil, err
		case err != nil:
			why = fmt.Errorf("%s: %w", region.Name(), err)
		}
		time.Sleep(ownerPause)
	}
	return nil, fmt.Errorf("its owner cannot be asked what it holds: %w",
		errors.Join(append(slices.Collect(maps.Values(absent)), why, ctx.Err())...))
}

// askRegion reaches a region that may not be asked directly through the other one. Such a question cannot carry a
// token, so the near region is then asked about that: if the write has crossed the link, no takeover can strand it.
func (c Cluster) askRegion(ctx context.Context, region pb.Region, name, after string) (*pb.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, regionWait)
	defer cancel()
	if slices.Contains(c.Regions, region) {
		return c.Client.In(region).Do(ctx, latestTenant(name, after))
	}
	near := c.Client.In(region.Other())
	if after != "" {
		if _, err := near.Do(ctx, latestTenant(name, after)); err != nil {
			return nil, err
		}
	}
	request := latestTenant(name, "")
	request.Far = true
	return near.Do(ctx, request)
}

// receipts remember what a restore or an import rests on: the tenants that it needs, the writes that it made, and those
// that it found made.
//
// An acknowledgement is not enough. Say that East takes half of a restore during a cut, and dies. The client goes on in
// West, every commit succeeds, and yet the first half is stranded.
type receipts struct {
	mu      sync.Mutex
	tenants map[string]map[span]*pb.CommitResponse
	quotas  map[string]*uint64
	// found has each tenant as it was first found, which says who it is.
	found map[string]*pb.Tenant
}

// Of the writes of one span, the last survives only if all do.
type span struct{ epoch, id uint64 }

// keepTenant must come before the tenant's writes. It forgets those of an earlier pass.
func (r *receipts) keepTenant(t *pb.Tenant) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tenants == nil {
		r.tenants = map[string]map[span]*pb.CommitResponse{}
		r.found = map[string]*pb.Tenant{}
	}
	r.tenants[t.Name] = map[span]*pb.CommitResponse{}
	r.found[t.Name] = t
}

// tenant returns what keepTenant was given, or nil.
func (r *receipts) tenant(name string) *pb.Tenant {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.found[name]
}

func (r *receipts) lastEpoch(tenant string) (epoch uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for of := range r.tenants[tenant] {
		epoch = max(epoch, of.epoch)
	}
	return epoch
}

func (r *receipts) keep(tenant string, write *pb.CommitResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if of := (span{write.GetEpoch(), write.GetSpan()}); write.GetSeq() > r.tenants[tenant][of].GetSeq() {
		r.tenants[tenant][of] = write
	}
}

func (r *receipts) keepQuota(tenant string, maxBytes *uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.quotas == nil {
		r.quotas = map[string]*uint64{}
	}
	r.quotas[tenant] = maxBytes
}

// keeps reports whether a tenant's work has begun, and has not been dropped.
func (r *receipts) keeps(tenant string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tenants[tenant] != nil
}

func (r *receipts) drop(tenant string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.tenants, tenant)
}

const confirmationsAtOnce = 256

// confirm returns an error for each tenant whose work is not seen to be in force, and safe from an automatic failover.
// It runs after the last write. A takeover while it runs could undo what it has already seen, so it then looks again.
func (c Cluster) confirm(ctx context.Context, r *receipts) []error {
	for len(r.tenants) > 0 {
		before, err := c.Client.Status(ctx, &pb.StatusRequest{})
		if errors.Is(err, client.ErrForbidden) { // A tenant's own token may import, but not see the status.
			return c.confirmOnce(ctx, r, circumstances{})
		}
		if err != nil {
			return []error{fmt.Errorf("the writes could not be confirmed: %w", err)}
		}
		now := c.awaitLink(ctx)
		failures := c.confirmOnce(ctx, r, now)
		if now.isCut() {
			failures = append(failures, ErrNotSafe)
		}
		if len(failures) > 0 {
			return failures
		}
		if after, err := c.Client.Status(ctx, &pb.StatusRequest{}); err == nil && after.Term <= before.Term {
			break
		}
	}
	return nil
}

func (c Cluster) confirmOnce(ctx context.Context, r *receipts, now circumstances) (failures []error) {
	var mu sync.Mutex
	var working errgroup.Group
	working.SetLimit(confirmationsAtOnce)
	for _, name := range slices.Sorted(maps.Keys(r.tenants)) {
		mu.Lock()
		enough := len(failures) >= mostFailures
		mu.Unlock()
		if enough {
			break
		}
		working.Go(func() error {
			err := errNewOwner
			for errors.Is(err, errNewOwner) {
				err = c.confirmTenant(ctx, name, r, now)
			}
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				failures = append(failures, fmt.Errorf("tenant %s: %w", name, err))
			}
			return nil
		})
	}
	_ = working.Wait()
	return failures
}

func (c Cluster) confirmTenant(ctx context.Context, name string, r *receipts, now circumstances) (err error) {
	var t *pb.Tenant
	if len(r.tenants[name]) == 0 {
		t, err = c.again(ctx, r.found[name])
	}
	for _, write := range r.tenants[name] {
		t, err = c.atOwner(ctx, name, write.Token)
		if err != nil {
			break
		}
	}
	if isUndone(err) || errors.Is(err, client.ErrTenantNotFound) {
		return fmt.Errorf("a takeover or a loss of disks has undone some of the work: %w", err)
	}
	quotaIsSet := func(t *pb.Tenant) bool {
		maxBytes, set := r.quotas[name]
		return !set || hasQuota(t, maxBytes)
	}
	switch {
	case err != nil:
		return err
	case !quotaIsSet(t):
		return errors.New("its quota has been changed again, or a takeover has undone that change")
	case now.isCut() || now.survivor == t.Owner:
		return nil
	}
	return c.awaitCrossing(ctx, t, quotaIsSet)
}
