package requests

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A backup starts from these reads. A node that has only just lost its peers still counts as current, and answers ordinary ones.
func TestALatestReadMissesNoAcknowledgedWrite(t *testing.T) {
	one := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "acme", Latest: true}}}
	all := &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Latest: true}}}
	c := NewCluster(t)
	c.Create("acme", East)
	for i, apart := range c.Nodes[East] {
		c.Converge()
		c.Run(5 * time.Second)
		c.Blocked = func(from, to machine.Peer) bool { return from != to && (from == apart.Peer || to == apart.Peer) }
		var saved *pb.CommitResponse
		c.Eventually("the others take a write", func() bool {
			saved = c.DoAt(c.Nodes[East][(i+1)%3], Put("acme", "order", "1", "")).GetCommit()
			return saved != nil
		})
		if shown := c.DoAt(apart, one).GetTenant(); shown != nil && shown.Seq < saved.Seq {
			t.Errorf("%s shows write %d after write %d was acknowledged", apart.Name, shown.Seq, saved.Seq)
		}
		for _, shown := range c.DoAt(apart, all).GetListTenants().GetItems() {
			if shown.Seq < saved.Seq {
				t.Errorf("%s lists write %d after write %d was acknowledged", apart.Name, shown.Seq, saved.Seq)
			}
		}
		c.Heal()
		c.Converge()
		for _, n := range c.Nodes[East] {
			Equal(c, "the seq at "+n.Name, c.DoAt(n, one).GetTenant().GetSeq(), saved.Seq)
			Equal(c, "tenants at "+n.Name, len(c.DoAt(n, all).GetListTenants().GetItems()), 1)
		}
	}
}
