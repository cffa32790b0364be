package archive

import (
	"bytes"
	"context"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A full disk takes only deletes. It refuses the write with which a tenant's restore begins, so no records are deleted
// for puts that cannot follow. But a restore may be the very way to free room. So one that is refused compares the
// tenant with the backup, and begins again if it has nothing to put, with writes that say so.

// cramped is a tenant whose restore a full disk has refused.
type cramped struct {
	savedName string
	goal      *goal
	failure   error
}

// deleteOnFullDisks follows the main pass, and restores the cramped tenants that need no room.
func (r *restorer) deleteOnFullDisks(ctx context.Context) error {
	goals := map[string]*goal{}
	for _, t := range r.cramped {
		if len(t.goal.own.Indexes.missingFrom(t.goal.present)) == 0 {
			goals[t.savedName] = t.goal
		}
	}
	err := r.backup.eachSlice(goals, func(*goal) bool { return true }, func(g *goal, s *slice) {
		g.amended.giveTo(s)
		if !r.ownerOf(g.present).hasAll(ctx, g.present, s) {
			delete(goals, s.name)
		}
	})
	for _, t := range r.cramped {
		if goals[t.savedName] == nil {
			r.failures = append(r.failures, t.failure)
			r.spared++
		}
	}
	if err != nil || len(goals) == 0 {
		return err
	}
	r.onlyDeleting = true
	return r.pass(ctx, goals)
}

// hasAll reports whether a tenant is seen to have each record of a slice.
func (c Cluster) hasAll(ctx context.Context, t *pb.Tenant, s *slice) bool {
	request := &pb.ListRequest{
		Tenant: t.Name, After: pb.NilIfEmpty(t.Token), Limit: limits.PageItems,
		Start: pb.NilIfEmpty(s.start), End: pb.NilIfEmpty(s.end),
	}
	lacking := len(s.records)
	for more := true; more && lacking > 0; more = request.Cursor != "" {
		response, err := c.Client.Do(ctx, &pb.Request{Body: &pb.Request_List{List: request}})
		if err != nil {
			return false
		}
		for _, record := range response.GetList().Items {
			if bytes.Equal(record.Value, s.records[record.Key]) {
				lacking--
			}
		}
		request.Cursor = response.GetList().Next
	}
	return lacking == 0
}
