package core_test

import (
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// What West sent just before the cut reaches the former machines only now, so their shards seem to be linked.
func TestFormerMachinesCallNoWriteOfTheirSuccessorsLost(t *testing.T) {
	c := newClusterWithATenantEach(t)
	former := slices.Clone(c.nodes[east])
	c.freeze(east)
	c.Run(500 * time.Millisecond)
	c.replaceAtTheSameAddressesOn((*node).synced, former, new([]*node))
	c.demandEveryTenantWritable()
	c.failBack("acme")
	c.epochOfAWrite(east, "acme")
	token := c.must(east, put("acme", "later", "1", "")).GetCommit().Token
	for _, n := range former {
		n.machine.Resume()
	}
	answers := map[pb.Code]int{}
	for range 40 {
		for _, n := range former {
			n.core.Submit("test", []*pb.Request{get("acme", "later", token)}, func(r *pb.Response) {
				answers[r.GetError().GetCode()]++
			})
		}
		c.Run(50 * time.Millisecond)
	}
	c.Run(10 * time.Second)
	equal(c, "that the former machines answered", len(answers) > 0, true)
	equal(c, "the answers that called the write lost", answers[pb.Code_CODE_LOST], 0)
}
