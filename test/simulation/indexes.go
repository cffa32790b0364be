package simulation

import (
	"fmt"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// checkIndexes runs once the faults are over. Every build and every drop must end.
// It then reads each index whole in both regions, for the checker to compare with the records.
func (r *run) checkIndexes() {
	if !r.clients.market.Indexed {
		return
	}
	r.indexed = nil
	for _, region := range regions {
		for _, t := range r.awaitIndexes(region) {
			r.indexed = append(r.indexed, t)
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

// checkDefinitionsKept demands that each acknowledged definition or drop holds, unless the opposite may have come
// later. It follows the final reading of the ledger.
func (r *run) checkDefinitionsKept(t *pb.Tenant) {
	mayBeLost := r.history.EveryCopyMayBeLost()
	for _, call := range r.history.Calls {
		name, defines := indexAskedOf(t, call)
		if name == "" || !call.OK() || defines == (t.Index(name) != nil) || mayBeLost(call) || r.mayBeForNamesake(t, call) {
			continue
		}
		if r.history.MayBeByAGivenUpSurvivor(call) { // Bug 2450 is open, and has a marked story for this.
			continue
		}
		mayReverse := func(other *history.Call) bool {
			otherName, otherDefines := indexAskedOf(t, other)
			// Rivals' requests go by their terms, whichever came first.
			byRival := r.excused(call.End) && r.history.MayBeBySurvivor(other)
			mayBeLater := !other.NotApplied() && (!other.OK() || other.End >= call.Start || byRival)
			return otherName == name && otherDefines != defines && mayBeLater
		}
		if !slices.ContainsFunc(r.history.Calls, mayReverse) {
			r.failf("an acknowledged request about an index has been undone: %v", call)
		}
	}
}

// mayBeForNamesake reports whether a survivor may have answered for a tenant of its own, which was stranded and has not
// been replayed.
func (r *run) mayBeForNamesake(t *pb.Tenant, call *history.Call) bool {
	unmade := map[string]bool{}
	for _, other := range r.history.Calls {
		items := other.Response.GetListStranded().GetItems()
		for _, item := range append(slices.Clip(items), other.Response.GetResolved()) {
			if item.GetTenant() == t.Name && item.IsCreation() {
				state := item.State
				unmade[item.Id] = state == pb.StrandedState_STRANDED_STATE_OPEN ||
					state == pb.StrandedState_STRANDED_STATE_DISCARDED
			}
		}
	}
	return slices.Contains(slices.Collect(maps.Values(unmade)), true) && r.history.MayBeBySurvivor(call)
}

// indexAskedOf returns the name of the tenant's index that a call defines or drops, or "".
func indexAskedOf(t *pb.Tenant, call *history.Call) (name string, defines bool) {
	if call.Request.Tenant() != t.Name {
		return "", false
	}
	if put := call.Request.GetPutIndex(); put != nil {
		return put.Name, true
	}
	return call.Request.GetDeleteIndex().GetName(), false
}
