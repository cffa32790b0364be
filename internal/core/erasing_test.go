package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func hasReplicaOf(n *node, shard uint32) bool {
	return slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.GroupID(shard) })
}

// A record is written in a cut, and damaged on two replicas. The third has the only sound copy, is down, and is replaced.
// A replica that has moved away must stay while its leader has damage. That holds even if it has also missed a power loss
// of its cell, and its shard was so quiet that its Raft log had no entry left.
func TestAReplacedNodeThatMissedAPowerLossAsksBeforeItDeletesItsKeys(t *testing.T) {
	for _, powerLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("powerLoss=", powerLoss), func(t *testing.T) {
			c := newClusterOf(t, 4, func(c *core.Config) { c.Shards, c.ReplaceAfter = 2, 15*time.Second })
			c.create("acme", east)
			quiet, busy := c.tenant(east, "acme").Shard, ""
			for i := 0; busy == ""; i++ {
				if c.create(fmt.Sprint("shop-", i), east); c.tenant(east, fmt.Sprint("shop-", i)).Shard != quiet {
					busy = fmt.Sprint("shop-", i)
				}
			}
			c.cut()
			c.must(east, put("acme", "x", scrambled("x"), ""))
			c.checkpoint()
			for i := range 100 { // The other shard's writes trim the log that both share.
				c.must(east, put(busy, "filler", noise(i, 8000), ""))
			}
			holder := c.nodes[east][slices.IndexFunc(c.nodes[east], func(n *node) bool {
				return hasReplicaOf(n, 0) && hasReplicaOf(n, 1) && n != c.leader(east, replica.GroupID(quiet))
			})]
			others := slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return n == holder })
			holder.kill()
			for _, n := range others {
				if hasReplicaOf(n, quiet) {
					c.spoil(n, "x")
					c.spoilIn(n, logFolder, "x", func([]byte) bool { return true })
				}
			}
			c.Run(40 * time.Second)
			if powerLoss {
				for _, n := range others {
					n.kill()
				}
				for _, n := range others {
					c.startNode(east, n, n.disk)
				}
			}
			c.Run(15 * time.Second)
			equal(c, "that East knows of the damage", c.hasAlarm(east, `record "x"`), true)

			c.startNode(east, holder, holder.disk)
			c.Run(30 * time.Second)
			c.heal()
			c.Run(5 * time.Minute)
			for _, region := range []pb.Region{east, west} {
				filed := slices.ContainsFunc(c.ledger(region), func(w *pb.StrandedWrite) bool {
					return len(w.Ops) > 0 && string(w.Ops[0].Value) == scrambled("x")
				})
				if r := c.do(region, get("acme", "x", "")); string(r.GetGet().GetValue()) != scrambled("x") && !filed {
					t.Errorf("the acknowledged write is not in the ledger of %s, which answers %v", region.Name(), r)
				}
			}
		})
	}
}
