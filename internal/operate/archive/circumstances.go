package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ErrNotSafe means that a restore or an import can be, or has been, made only in the regions that own its tenants.
var ErrNotSafe = errors.New("the work cannot reach the other region, so a takeover could still undo part of it; " +
	"run the command again once the link is up")

// circumstances are what a cluster allows just now. What it did not say is left zero, and hinders nothing.
type circumstances struct {
	level release.Level
	// notAdmin is as in writesAsNoAdmin.
	notAdmin bool
	// linkDown is true if either region said so, since one notices a cut before the other.
	// survivor has taken the other over, so nothing strands its writes.
	linkDown bool
	survivor pb.Region
}

func (now circumstances) isCut() bool { return now.linkDown && now.survivor == 0 }

func (now circumstances) lacks(level release.Level) bool { return now.level != 0 && now.level < level }

func (c Cluster) circumstances(ctx context.Context) circumstances {
	now := c.linkState(ctx)
	now.notAdmin = c.writesAsNoAdmin(ctx)
	return now
}

// writesAsNoAdmin reports whether the caller's token may write, but not set quotas or skip numbers. A reader's token is
// only for dry runs, which are then judged as an admin's.
func (c Cluster) writesAsNoAdmin(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, regionWait)
	defer cancel()
	response, _ := c.Client.Do(ctx, &pb.Request{Body: &pb.Request_WhoAmI{WhoAmI: &pb.WhoAmIRequest{}}})
	role := response.GetCaller().GetRole()
	return role == "application" || role == "tenant"
}

// linkState does not look at the token.
func (c Cluster) linkState(ctx context.Context) (now circumstances) {
	for _, region := range c.Regions {
		inTime, cancel := context.WithTimeout(ctx, regionWait)
		status, err := c.Client.In(region).Status(inTime, &pb.StatusRequest{})
		cancel()
		if err != nil {
			continue
		}
		now.level = max(now.level, release.Level(status.GetVersions().GetFeatureLevel()))
		now.linkDown = now.linkDown || !status.GetLink().GetUp()
		if status.State == "serving" && status.Deposed == region.Other() {
			now.survivor = region
			break
		}
	}
	return now
}

// awaitLink gives a cut the time to end in a takeover.
func (c Cluster) awaitLink(ctx context.Context) circumstances {
	now := c.linkState(ctx)
	for began := time.Now(); now.isCut() && time.Since(began) < limits.TakeoverWait+limits.LeaderChange; {
		time.Sleep(ownerPause)
		now = c.linkState(ctx)
	}
	return now
}

// errNewOwner means that a tenant has had another epoch since its work was seen to be in force.
var errNewOwner = errors.New("its owner has changed meanwhile")

// awaitCrossing returns nil once no automatic failover can strand what a tenant's owner has shown of it.
func (c Cluster) awaitCrossing(ctx context.Context, t *pb.Tenant, quotaIsSet func(*pb.Tenant) bool) (err error) {
	var reached uint64
	for advanced := time.Now(); time.Since(advanced) < limits.CallTimeout && ctx.Err() == nil; time.Sleep(ownerPause) {
		var response *pb.Response
		response, err = c.askRegion(ctx, t.Owner.Other(), t.Name, "")
		switch far := response.GetTenant(); {
		case far.GetEpoch() > t.Epoch:
			return errNewOwner
		case far.GetEpoch() == t.Epoch && far.Seq >= t.Seq && quotaIsSet(far):
			return nil
		case far.GetSeq() > reached:
			reached, advanced = far.Seq, time.Now()
		case time.Since(advanced) > regionWait && c.linkState(ctx).survivor == t.Owner:
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotSafe, err)
	}
	return ErrNotSafe
}

// ownerOf returns the cluster with a client that asks a tenant's owner, if that may be asked directly.
func (c Cluster) ownerOf(t *pb.Tenant) Cluster {
	if slices.Contains(c.Regions, t.Owner) {
		c.Client = c.Client.In(t.Owner)
	}
	return c
}
