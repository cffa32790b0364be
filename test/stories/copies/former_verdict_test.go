package copies

import (
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// What West sent just before the cut reaches the former machines only now, so their shards seem to be linked.
func TestFormerMachinesCallNoWriteOfTheirSuccessorsLost(t *testing.T) {
	c := NewClusterWithATenantEach(t)
	former := slices.Clone(c.Nodes[East])
	c.Freeze(East)
	c.Run(500 * time.Millisecond)
	c.ReplaceAtTheSameAddressesOn((*Node).Synced, former, new([]*Node))
	c.DemandEveryTenantWritable()
	c.FailBack("acme")
	c.EpochOfAWrite(East, "acme")
	token := c.Must(East, Put("acme", "later", "1", "")).GetCommit().Token
	for _, n := range former {
		n.Machine.Resume()
	}
	answers := map[pb.Code]int{}
	for range 40 {
		for _, n := range former {
			n.Core.Submit("test", []*pb.Request{Get("acme", "later", token)}, func(r *pb.Response) {
				answers[r.GetError().GetCode()]++
			})
		}
		c.Run(50 * time.Millisecond)
	}
	c.Run(10 * time.Second)
	Equal(c, "that the former machines answered", len(answers) > 0, true)
	Equal(c, "the answers that called the write lost", answers[pb.Code_CODE_LOST], 0)
}
