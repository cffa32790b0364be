package failover

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// plan answers a failover's dry run: which tenants would move, and what is known to be at risk.
func (l *leadership) plan(actor string, reply func(*pb.Response)) {
	// The other region is asked first. If it is silent that takes two seconds, by which the lag has grown.
	request := &pb.Request{Far: true, Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	l.shards.Do(actor, request, func(theirs *pb.Response) {
		l.survey(func(shards []*pb.ShardStatus) {
			plan := newPlan(l.region, l.lease.Standing(), shards)
			l.noteSignsOfLife(plan, theirs.GetStatus())
			l.nameTenants(actor, plan, "", func() {
				reply(&pb.Response{Body: &pb.Response_FailoverPlan{FailoverPlan: plan}})
			})
		})
	})
}

// noteSignsOfLife says whether the region to be taken over is alive, and how much it has yet to send.
// This region's own count stops where the link did: ten minutes into a cut, it would still be zero.
func (l *leadership) noteSignsOfLife(plan *pb.FailoverPlan, theirs *pb.StatusResponse) {
	plan.FromUrls = l.directory.Remote().DirectoryURLs()
	if theirs != nil {
		plan.NoteStatus(theirs, "answers over the link; a move would strand nothing")
	} else if alive, backlog := l.lease.Sighting(); alive {
		plan.NoteAlive("only cut off: the witness hears it")
		if backlog != nil {
			plan.NoteBacklog(*backlog)
		}
	}
}

func newPlan(survivor pb.Region, standing lease.Standing, shards []*pb.ShardStatus) *pb.FailoverPlan {
	rules := standing.Deposed == survivor.Other() && !standing.Absent
	plan := &pb.FailoverPlan{
		From:                survivor.Other(),
		SecondsAtRisk:       pb.LagSecondsOf(shards),
		NeedsConfirmDown:    !rules && (standing.Witness != "up" || standing.Deposed == survivor || standing.Absent),
		NeedsWitnessStopped: !rules && standing.Witness == "down",
	}
	silent := 0
	for _, s := range shards {
		if s == nil {
			silent++
		}
		plan.Tenants += s.GetTenants() - s.GetTenantsOwned()
		plan.EventsAtRisk += s.GetMissingEvents()
	}
	here, there := survivor.Name(), survivor.Other().Name()
	warn := func(applies bool, format string, args ...any) {
		if applies {
			plan.Warnings = append(plan.Warnings, fmt.Sprintf(format, args...))
		}
	}
	warn(rules, "%s has already taken over, in term %d", here, standing.Term)
	warn(standing.Waiting, "%s restarted and is unconfirmed; its disks must be vouched for first", here)
	warn(standing.Deposed == survivor, "%s was itself taken over and has not finished rejoining; it may lack much of what %s wrote", here, there)
	warn(standing.MayLackOutage,
		"%s may lack writes that the change feed has shown; its disks must be vouched for first", here)
	warn(plan.GetNeedsConfirmDown(), "no witness can stop %s; if it is not down, both regions will write the same tenants until they meet", there)
	warn(plan.GetNeedsWitnessStopped(), "the witness cannot record the failover, and if it still runs it may renew %s's lease; stop or restart it first", there)
	warn(silent > 0, "%d shards have no leader; their tenants are not counted, and they will take over when they have one", silent)
	return plan
}

// nameTenants adds a page's worth of names to the plan, from as many short pages as it takes.
func (l *leadership) nameTenants(actor string, plan *pb.FailoverPlan, cursor string, done func()) {
	wanted := min(plan.GetTenants(), limits.PageItems) - uint64(len(plan.GetTenantNames()))
	if wanted == 0 {
		done()
		return
	}
	list := &pb.ListTenantsRequest{Owner: plan.GetFrom(), Cursor: cursor, Limit: uint32(wanted)}
	l.shards.Do(actor, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: list}}, func(r *pb.Response) {
		if err := r.GetError(); err != nil {
			plan.Warnings = append(plan.Warnings, "the tenants could not all be named: "+err.GetDetail())
		}
		page := r.GetListTenants()
		for _, tenant := range page.GetItems() {
			plan.TenantNames = append(plan.TenantNames, tenant.GetName())
		}
		if page.GetNext() == "" || uint64(len(page.GetItems())) >= wanted {
			done()
		} else {
			l.nameTenants(actor, plan, page.GetNext(), done)
		}
	})
}
