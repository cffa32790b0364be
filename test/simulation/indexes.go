package simulation

import (
	"fmt"
	"slices"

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

// checkDefinitionsKept demands that each acknowledged definition or drop holds, unless the opposite may have come
// later.
func (r *run) checkDefinitionsKept(t *pb.Tenant) {
	if r.lostDisksOrHadFalseWord() {
		return
	}
	for _, call := range r.history.Calls {
		name, defines := indexAskedOf(t, call)
		if name == "" || !call.OK() || defines == (t.Index(name) != nil) {
			continue
		}
		mayReverse := func(other *history.Call) bool {
			otherName, otherDefines := indexAskedOf(t, other)
			mayBeLater := !other.NotApplied() && (!other.OK() || other.End >= call.Start)
			return otherName == name && otherDefines != defines && mayBeLater
		}
		if !slices.ContainsFunc(r.history.Calls, mayReverse) {
			r.failf("an acknowledged request about an index has been undone: %v", call)
		}
	}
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
