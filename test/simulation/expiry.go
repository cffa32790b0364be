package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
	"tidewell.dev/homeport/test/history/market"
)

// expiringSeeds is as indexedSeeds, and adds carts that expire. The calendars of those runs are right, but for those that a
// fault sets back, and one in each region that keeps stepping.
const expiringSeeds = 8 * orderingSeeds

func expires(seed uint64) bool { return seed/orderingSeeds%10 == expiringSeeds/orderingSeeds }

// noteExpiry is told by every replica, perhaps more than once.
func (r *run) noteExpiry(write *pb.Change, after string) {
	if slices.ContainsFunc(r.history.Expiries, func(x *history.Expiry) bool { return x.Token == write.Token }) {
		return
	}
	x := &history.Expiry{
		Date:  r.date().Add(r.world.Now() / 100), // A clock may run so fast.
		Token: write.Token, After: after, Tenant: strings.Clone(write.Tenant), Epoch: write.Epoch, Seq: write.Seq,
	}
	for _, op := range write.Ops {
		x.Keys = append(x.Keys, op.Key)
	}
	r.history.Expiries = append(r.history.Expiries, x)
}

// planCalendarSteps keeps to one node of each region for the whole run, since two that are wrong alike could delete anything.
func (r *run) planCalendarSteps(plan *rand.Rand) {
	if !expires(r.seed) {
		return
	}
	const day = 24 * time.Hour
	for _, region := range regions {
		p := r.nodes[region][r.seed%3]
		for range 4 {
			by := pick(plan, 0, 20*time.Second, 20*time.Second, day, 1000*day, -day)
			r.later(between(plan, 0, r.duration), func() {
				if p.machine != nil {
					r.log.Warn("CALENDAR", "node", p.label, "by", by)
					p.machine.SetCalendar(operatorsDate.Add(r.leapt + by))
				}
			})
		}
	}
}

// awaitExpiries demands that every cart goes within a minute after its time, once no fault is left, unless an open item
// names it. Nothing is then left to expire, so the cluster can come to rest.
func (r *run) awaitExpiries() {
	if !expires(r.seed) {
		return
	}
	r.correctCalendars()
	r.awaitIndexes(pb.East)
	r.awaitIndexes(pb.West)
	last := r.date().Add(market.LongestCart)
	for len(r.errs) == 0 {
		err := r.noneDue(last)
		if err == nil {
			r.awaitRest("the expiries")
			r.await("a check of the spared records", r.checkSpared)
			return
		}
		if r.date().Sub(last) > time.Minute {
			r.failf("a record has outlived its time by a minute: %w", err)
		}
		r.world.Run(2 * time.Second)
	}
}

// clearLostDisks clears the losses that hold up expiry. A restart's must not, so it stays.
func (r *run) clearLostDisks() error {
	call := r.clients.ask(pb.East, &pb.Request{Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{}}})
	request := &pb.ClearLossesRequest{}
	for _, loss := range call.Response.GetListLosses().GetItems() {
		if !loss.Cleared && loss.Cause != "restart" {
			request.Ids = append(request.Ids, loss.Id)
		}
	}
	if len(request.Ids) > 0 {
		call = r.clients.ask(pb.East, &pb.Request{Body: &pb.Request_ClearLosses{ClearLosses: request}})
	}
	if !call.OK() {
		return fmt.Errorf("%v", call)
	}
	return nil
}

// noneDue goes by the records, and not by the index.
func (r *run) noneDue(date time.Time) error {
	tenants, err := r.clients.tenants(pb.East)
	if err := r.clearLostDisks(); err != nil {
		return err
	}
	for _, t := range tenants {
		named, err := r.namedByOpenItems(t.Name, false)
		if err != nil {
			return err
		}
		for _, x := range t.Indexes {
			if !x.Expire || x.State != pb.IndexReady {
				continue
			}
			list := &pb.ListRequest{Tenant: t.Name, Prefix: x.Prefix, Limit: limits.PageItems, Latest: true}
			call := r.clients.ask(pb.East, &pb.Request{Body: &pb.Request_List{List: list}})
			if !call.OK() {
				return fmt.Errorf("%v", call)
			}
			for _, record := range call.Response.GetList().Items {
				if named[record.Key] == nil && history.IsDue(x.Definition(), record.Key, record.Value, date) {
					return fmt.Errorf("%s has %s, %s", t.Name, record.Key, record.Value)
				}
			}
		}
	}
	return err
}

// namedByOpenItems returns the records that a tenant's open items name, each with one such item. If asked for
// those that were surely spared, it leaves out an item that is, or follows, one with the guard if_absent. That one may have
// been closed only since an expiry.
func (r *run) namedByOpenItems(tenant string, surelySpared bool) (map[string]*pb.StrandedWrite, error) {
	named := map[string]*pb.StrandedWrite{}
	neededAbsent := map[string]bool{} // by term and record
	list := &pb.ListStrandedRequest{Tenant: &tenant}
	list.Limit = limits.PageItems
	for {
		call := r.clients.ask(pb.East, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list.CloneVT()}})
		if !call.OK() {
			return nil, fmt.Errorf("%v", call)
		}
		page := call.Response.GetListStranded()
		for _, item := range page.Items {
			note := func(key string, absent bool) {
				if inTerm := fmt.Sprint(item.Term, " ", key); absent && surelySpared {
					neededAbsent[inTerm] = true
				} else if !neededAbsent[inTerm] && item.State == pb.StrandedState_STRANDED_STATE_OPEN {
					named[key] = item
				}
			}
			for _, op := range item.Asked {
				note(op.Key, op.IfAbsent)
			}
			for _, op := range item.Ops {
				note(op.Key, op.IfAbsent)
			}
		}
		if page.Next == "" {
			return named, nil
		}
		list.Cursor = page.Next
	}
}

// checkSpared demands that no expiry in force has deleted a record since a write to it was stranded, if that write is
// still open. A write that was lost with its disks may reach the ledger at any time, so such runs show nothing.
func (r *run) checkSpared() error {
	if r.lostDisksOrHadFalseWord() {
		return nil
	}
	byTenant := map[string]map[string]*pb.StrandedWrite{}
	for _, x := range r.history.Expiries {
		if byTenant[x.Tenant] == nil {
			named, err := r.namedByOpenItems(x.Tenant, true)
			if err != nil {
				return err
			}
			byTenant[x.Tenant] = named
		}
		for _, key := range x.Keys {
			if item := byTenant[x.Tenant][key]; item != nil && item.Epoch < x.Epoch && r.isInForce(x) {
				r.failf("%s expired by %+v, though an open item names it: %v", key, *x, item)
			}
		}
	}
	return nil
}

func (r *run) isInForce(x *history.Expiry) bool {
	probe := &pb.GetTenantRequest{Tenant: x.Tenant, After: &x.Token}
	return r.clients.ask(pb.East, &pb.Request{Body: &pb.Request_GetTenant{GetTenant: probe}}).OK()
}

func (r *run) lostDisksOrHadFalseWord() bool {
	lossy := func(f *history.Fault) bool { return f.Kind == history.LostDisks || f.Kind == history.FalseWord }
	return slices.ContainsFunc(r.history.Faults, lossy)
}
