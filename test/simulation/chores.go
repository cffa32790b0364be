package simulation

import (
	"fmt"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// chores is what moves copies and large amounts of data about while the faults go on.
var chores = []faultKind{
	{"drain_node", (*fault).drainNode},
	{"destroy_node", (*fault).destroyNode},
	{"bulk_load", (*fault).bulkLoad},
}

// planChores gives half the runs one kind of chore, a few times.
func (r *run) planChores() {
	if r.plan.IntN(2) == 0 {
		return
	}
	kind := pick(r.plan, chores...)
	for range 1 + r.plan.IntN(4) {
		r.schedule(r.plan, between(r.plan, 0, r.duration), kind)
	}
}

func changeNode(p *process, change string) *pb.Request {
	return &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: p.name, Change: change}}}
}

func vouchFor(what string) *pb.Request {
	word := &pb.VouchRequest{For: what, AcceptRisk: true, FormerMachinesOff: true}
	return &pb.Request{Body: &pb.Request_Vouch{Vouch: word}}
}

// drainNode moves a node's copies away, if the region can spare it, and later puts it back to work.
func (f *fault) drainNode() {
	f.note(f.kind, f.victim.name)
	f.order(f.region, changeNode(f.victim, "drain"))
	f.later(f.lasts, func() { f.order(f.region, changeNode(f.victim, "add")) })
}

// destroyNode takes a machine away for good, where another can take its place.
func (f *fault) destroyNode() {
	if f.diskLost[f.region] || f.nodesPerRegion == 3 {
		return
	}
	f.destroy(f.victim)
}

// bulkLoad writes enough that batches, undos and snapshots take several steps, and Raft's logs are truncated.
func (f *fault) bulkLoad() {
	f.note(f.kind, f.region.Name())
	tenant := fmt.Sprintf("shop-%d", f.rand.IntN(f.tenants))
	for i := range 12 {
		document := fmt.Appendf(nil, `{"bulk":%d,"note":"%s"}`, f.rand.Uint64(), strings.Repeat("x", 48<<10))
		commit := &pb.CommitRequest{Tenant: tenant, Ops: []*pb.Op{{Key: fmt.Sprintf("bulk-%d", i), Value: document}}}
		f.later(between(f.rand, 0, f.lasts), func() {
			f.clients.record(f.clients.send(f.region, &pb.Request{Body: &pb.Request_Commit{Commit: commit}}, func(*history.Call) {}))
		})
	}
}
