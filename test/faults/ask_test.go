package faults

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/history"
)

func (r *run) eventually(what string, try func() error) {
	r.t.Helper()
	harness.Eventually(r.t, what, try)
}

// until repeats a request until the answer is as wanted.
func (r *run) until(region pb.Region, request *pb.Request, what string, wanted func(*history.Call) bool) (call *history.Call) {
	r.t.Helper()
	r.eventually(region.Name()+" "+what, func() error {
		if call = r.Ask(region, request); !wanted(call) {
			return errors.New(call.String())
		}
		return nil
	})
	return call
}

// must repeats a request until it succeeds.
func (r *run) must(region pb.Region, request *pb.Request) *pb.Response {
	r.t.Helper()
	return r.until(region, request, "serves a request", (*history.Call).OK).Response
}

// refusal repeats a request until it is refused with the code. It may not succeed meanwhile.
func (r *run) refusal(region pb.Region, request *pb.Request, code pb.Code) *history.Call {
	r.t.Helper()
	call := r.until(region, request, "answers "+code.Name(), func(c *history.Call) bool { return c.OK() || c.Code() == code })
	if call.OK() {
		r.t.Fatalf("want %s, got: %v", code.Name(), call)
	}
	return call
}

// refusedByAll sends a request once to each node of a region. None may serve it.
func (r *run) refusedByAll(region pb.Region, request *pb.Request) {
	r.t.Helper()
	for _, node := range r.nodes(region.Name()) {
		if call := r.AskNode(node, request); call.OK() || call.Code() == pb.Code_CODE_NOT_FOUND {
			r.t.Fatalf("want a refusal, got: %v", call)
		}
	}
}

func (r *run) create(tenant string, home pb.Region) *pb.Tenant {
	r.t.Helper()
	return r.must(home, creation(tenant, home)).GetCreateTenant().Tenant
}

// newWrite returns a write with its own idempotency key; with no operations, a put of a new document.
func (r *run) newWrite(tenant string, ops ...*pb.Op) *pb.Request {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.written++
	if len(ops) == 0 {
		ops = []*pb.Op{put("note", fmt.Sprintf(`{"note":%d}`, r.written))}
	}
	commit := &pb.CommitRequest{Tenant: tenant, Ops: ops, IdempotencyKey: pb.NilIfEmpty(fmt.Sprint("test-", r.written))}
	return &pb.Request{Body: &pb.Request_Commit{Commit: commit}}
}

func (r *run) write(region pb.Region, tenant string, ops ...*pb.Op) *pb.CommitResponse {
	r.t.Helper()
	return r.must(region, r.newWrite(tenant, ops...)).GetCommit()
}

func (r *run) writeToBoth(region pb.Region, tenant string, ops ...*pb.Op) *pb.CommitResponse {
	r.t.Helper()
	request := r.newWrite(tenant, ops...)
	request.GetCommit().Both = true
	return r.must(region, request).GetCommit()
}

// allTenants returns the tenants that the run began with, and that have their home in the region.
func allTenants(home pb.Region) []string {
	names := []string{home.Name() + "-shop"}
	for i := int(home - east); i < loadTenants; i += 2 {
		names = append(names, fmt.Sprint("shop-", i))
	}
	return names
}

// writesAll waits until a region has acknowledged a write of its own for each of the tenants.
func (r *run) writesAll(region pb.Region, tenants ...string) {
	r.t.Helper()
	for _, tenant := range tenants {
		r.eventually(region.Name()+" writes "+tenant, func() error {
			call := r.Ask(region, r.newWrite(tenant))
			if ack := call.Response.GetCommit(); ack == nil || (ack.Epoch%2 == 1) != (region == east) {
				return errors.New(call.String())
			}
			return nil
		})
	}
}

// traffic waits until each region has acknowledged some more of the load's writes.
func (r *run) traffic(through ...pb.Region) {
	r.t.Helper()
	const writes = 40
	seen, counts := len(r.History().Calls), map[pb.Region]int{}
	r.eventually("the load's writes are acknowledged", func() error {
		calls := r.History().Calls
		for _, call := range calls[seen:] {
			if call.Response.GetCommit() != nil {
				counts[call.Region]++
			}
		}
		if seen = len(calls); slices.ContainsFunc(through, func(region pb.Region) bool { return counts[region] < writes }) {
			return fmt.Errorf("only %v", counts)
		}
		return nil
	})
}

func (r *run) status(region pb.Region, what string, wanted func(*pb.StatusResponse) bool) *pb.StatusResponse {
	r.t.Helper()
	return r.until(region, statusRequest(), what, func(c *history.Call) bool {
		return c.OK() && wanted(c.Response.GetStatus())
	}).Response.GetStatus()
}

// leader returns a node that leads a shard. One node leads most or all, so any other may lead none.
func (r *run) leader(region pb.Region) string {
	r.t.Helper()
	return leaderIn(r.status(region, "has a leader", func(s *pb.StatusResponse) bool { return leaderIn(s) != "" }))
}

func leaderIn(s *pb.StatusResponse) string {
	for _, shard := range s.GetShards() {
		if shard.Leader != "" {
			return shard.Leader
		}
	}
	return ""
}

func (r *run) state(region pb.Region, state string) {
	r.t.Helper()
	r.status(region, "is "+state, func(s *pb.StatusResponse) bool { return s.State == state })
}

func (r *run) linkDown(region pb.Region) {
	r.t.Helper()
	r.status(region, "notices the cut", func(s *pb.StatusResponse) bool { return !s.Link.GetUp() })
}

// settled waits until both regions serve under one term, and neither is deposed.
func (r *run) settled() {
	r.t.Helper()
	r.eventually("the regions settle", func() error { return history.Settled(r.Ask) })
}

func (r *run) ready(node string) {
	r.t.Helper()
	r.eventually(node+" is ready", func() error { return r.notReady(node) })
}

func (r *run) everyNodeReady() {
	r.t.Helper()
	for _, node := range r.layout.Nodes() {
		r.ready(node.Name)
	}
}

func (r *run) notReady(node string) error {
	if answer := r.cluster.Do(node, http.MethodGet, "/readyz", ""); answer.Status != http.StatusOK {
		return errors.Join(answer.Err, fmt.Errorf("%d %s", answer.Status, answer.Body))
	}
	return nil
}

// operate starts an operation, and waits until it is done.
func (r *run) operate(region pb.Region, request *pb.Request) *pb.Operation {
	r.t.Helper()
	operation := r.ended(region, r.must(region, request).GetOperation())
	if operation.State != "done" || operation.Done != operation.Total {
		r.t.Fatalf("%v ended as %v", request, operation)
	}
	return operation
}

func (r *run) ended(region pb.Region, operation *pb.Operation) *pb.Operation {
	r.t.Helper()
	return r.until(region, operationRequest(operation.Id), "ends an operation", func(c *history.Call) bool {
		return c.OK() && c.Response.GetOperation().State != "running"
	}).Response.GetOperation()
}

// owner waits until a region knows a tenant to have that home and owner.
func (r *run) owner(region pb.Region, tenant string, home, owner pb.Region) *pb.Tenant {
	r.t.Helper()
	request := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: tenant}}}
	return r.until(region, request, fmt.Sprintf("sees %s with home %s and owner %s", tenant, home.Name(), owner.Name()), func(c *history.Call) bool {
		return c.Response.GetTenant().GetHome() == home && c.Response.GetTenant().GetOwner() == owner
	}).Response.GetTenant()
}

// filed waits until a region's ledger has so many of a tenant's writes, and returns them.
func (r *run) filed(region pb.Region, tenant string, writes int) []*pb.StrandedWrite {
	r.t.Helper()
	request := &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{
		Tenant: pb.NilIfEmpty(tenant), Limit: 1000,
	}}}
	writesOf := func(c *history.Call) []*pb.StrandedWrite { return c.Response.GetListStranded().GetItems() }
	return writesOf(r.until(region, request, fmt.Sprintf("has %d stranded writes of %s", writes, tenant), func(c *history.Call) bool {
		return c.OK() && len(writesOf(c)) == writes
	}))
}

// requireStranded requires both ledgers to hold just these writes of a tenant, and their tokens to say so.
func (r *run) requireStranded(tenant string, acks ...*pb.CommitResponse) {
	r.t.Helper()
	for _, region := range regions {
		for i, item := range r.filed(region, tenant, len(acks)) {
			if item.Token != acks[i].Token {
				r.t.Fatalf("want the write %v in %s's ledger, got %v", acks[i], region.Name(), item)
			}
			r.refusal(region, read(tenant, "note", item.Token), pb.Code_CODE_STRANDED)
		}
	}
}

func (r *run) takeovers(region pb.Region) []*pb.Takeover {
	r.t.Helper()
	return r.must(region, &pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}}).GetListTakeovers().Items
}
