package simulation

import (
	"fmt"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// checkIndexes runs once the faults are over. Every build and every drop must end, and no acknowledged definition may be gone.
// It then reads each index whole in both regions, for the checker to compare with the records.
func (r *run) checkIndexes() {
	if !r.clients.market.Indexed {
		return
	}
	for _, region := range regions {
		for _, t := range r.awaitIndexes(region) {
			r.checkDefinitionsKept(t)
			for _, x := range t.Indexes {
				if x.State != pb.IndexReady {
					continue
				}
				list := &pb.ListRequest{Tenant: t.Name, Index: &x.Name, Limit: limits.PageItems}
				r.await("a read of an index", func() error {
					call := r.clients.record(r.clients.ask(region, &pb.Request{Body: &pb.Request_List{List: list}}))
					if !call.OK() && call.Response.GetError().GetDamagedKey() == "" {
						return fmt.Errorf("%v", call)
					}
					return nil
				})
			}
		}
	}
	r.awaitRest("the work on indexes")
}

// awaitIndexes returns a region's tenants, once none has an index that is being built or cleared.
func (r *run) awaitIndexes(region pb.Region) (tenants []*pb.Tenant) {
	r.await("the end of all work on indexes", func() (err error) {
		tenants, err = r.clients.tenants(region)
		for _, t := range tenants {
			building := slices.ContainsFunc(t.Indexes, func(x *pb.Index) bool { return x.State == pb.IndexBuilding })
			ready := slices.ContainsFunc(t.Indexes, func(x *pb.Index) bool { return x.State == pb.IndexReady })
			if building || !ready && t.IndexBytes != 0 {
				return fmt.Errorf("%s has %v", region.Name(), t)
			}
		}
		return err
	})
	return tenants
}

func (r *run) lostDisksOrHadFalseWord() bool {
	lossy := func(f *history.Fault) bool { return f.Kind == history.LostDisks || f.Kind == history.FalseWord }
	return slices.ContainsFunc(r.history.Faults, lossy)
}

func (r *run) checkDefinitionsKept(t *pb.Tenant) {
	if r.lostDisksOrHadFalseWord() {
		return
	}
	for _, call := range r.history.Calls {
		put := call.Request.GetPutIndex()
		if put.GetTenant() != t.Name || !call.OK() || t.Index(put.Name) != nil {
			continue
		}
		mayDrop := func(drop *history.Call) bool {
			d := drop.Request.GetDeleteIndex()
			return d.GetTenant() == t.Name && d.Name == put.Name && !drop.NotApplied() && (!drop.OK() || drop.End >= call.Start)
		}
		if !slices.ContainsFunc(r.history.Calls, mayDrop) && !r.wasCreatedAgainAfterRivals(t, call) {
			r.failf("an index that was acknowledged is gone: %v", call)
		}
	}
}

// wasCreatedAgainAfterRivals reports whether rival takeovers stranded a tenant's creation, which may have been replayed
// after a definition was sent. That makes the tenant without its indexes.
func (r *run) wasCreatedAgainAfterRivals(t *pb.Tenant, definition *history.Call) bool {
	unsettled := func(f *history.Fault) bool {
		return f.Kind == history.Rivals && (f.End == 0 || f.End >= definition.Start)
	}
	if !slices.ContainsFunc(r.history.Faults, unsettled) {
		return false
	}
	list := &pb.ListStrandedRequest{Tenant: &t.Name, Kind: pb.KindCreation, State: pb.StrandedState_STRANDED_STATE_REPLAYED}
	call := r.clients.ask(pb.East, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}})
	return slices.ContainsFunc(call.Response.GetListStranded().GetItems(), func(creation *pb.StrandedWrite) bool {
		return !r.shownReplayedBefore(creation, definition.Start)
	})
}

func (r *run) shownReplayedBefore(item *pb.StrandedWrite, at time.Duration) bool {
	replayed := func(shown *pb.StrandedWrite) bool {
		return shown.GetId() == item.Id && shown.State == pb.StrandedState_STRANDED_STATE_REPLAYED
	}
	return slices.ContainsFunc(r.history.Calls, func(call *history.Call) bool {
		return call.End < at && (replayed(call.Response.GetResolved()) || slices.ContainsFunc(call.Response.GetListStranded().GetItems(), replayed))
	})
}
