package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A backup starts from these reads. A node that has only just lost its peers still counts as current, and answers ordinary ones.
func TestALatestReadMissesNoAcknowledgedWrite(t *testing.T) {
	one := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "acme", Latest: true}}}
	all := &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Latest: true}}}
	c := newCluster(t)
	c.create("acme", east)
	for i, apart := range c.nodes[east] {
		c.converge()
		c.Run(5 * time.Second)
		c.Blocked = func(from, to machine.Peer) bool { return from != to && (from == apart.peer || to == apart.peer) }
		var saved *pb.CommitResponse
		c.eventually("the others take a write", func() bool {
			saved = c.doAt(c.nodes[east][(i+1)%3], put("acme", "order", "1", "")).GetCommit()
			return saved != nil
		})
		if shown := c.doAt(apart, one).GetTenant(); shown != nil && shown.Seq < saved.Seq {
			t.Errorf("%s shows write %d after write %d was acknowledged", apart.name, shown.Seq, saved.Seq)
		}
		for _, shown := range c.doAt(apart, all).GetListTenants().GetItems() {
			if shown.Seq < saved.Seq {
				t.Errorf("%s lists write %d after write %d was acknowledged", apart.name, shown.Seq, saved.Seq)
			}
		}
		c.heal()
		c.converge()
		for _, n := range c.nodes[east] {
			equal(c, "the seq at "+n.name, c.doAt(n, one).GetTenant().GetSeq(), saved.Seq)
			equal(c, "tenants at "+n.name, len(c.doAt(n, all).GetListTenants().GetItems()), 1)
		}
	}
}
