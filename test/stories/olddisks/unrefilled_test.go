package olddisks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// One disk of East has the last copy of some `both` writes. Its replica is erased for a history on older disks, whose
// machines are lost before they have sent it anything.
func TestAReplicaThatIsErasedAndNeverRefilledFilesEveryWrite(t *testing.T) {
	ages := map[string]func(*Cluster){"unsaved": func(*Cluster) {}, "in no Raft log": (*Cluster).PushOutOfTheRaftLog}
	for _, owner := range []pb.Region{East, West} {
		for name, age := range ages {
			t.Run(owner.Name()+"/"+name, func(t *testing.T) {
				c := NewCluster(t, WithOneLog)
				c.Create("acme", owner)
				oldEast, oldWest := c.Disks(East), c.Disks(West)
				for _, value := range []string{"1", "2", ""} {
					write := Put("acme", "x", value, "")
					write.GetCommit().Both = true
					c.Must(owner, write)
				}
				age(c)
				c.Kill(West)
				eraseWithoutARefill(c, oldEast)
				c.RestartWith(West, oldWest)
				c.Run(10 * time.Second)
				c.Recover()
				c.Converge()
				var filed []string
				for _, item := range c.ItemsFor("x") {
					filed = append(filed, string(item.Ops[0].Value))
				}
				Equal(c, "the values in the ledger", fmt.Sprintf("%q", filed), `["1" "2" ""]`)
			})
		}
	}
}

func eraseWithoutARefill(c *Cluster, old []*memfs.FS) {
	holder := c.Nodes[East][0]
	last := holder.Synced()
	c.RestartWith(East, old)
	c.Run(10 * time.Second)
	holder.Kill()
	c.StartNode(East, holder, last)
	erased := func() bool {
		first := holder.Core.Vitals().Replicas
		return len(first) > 0 && first[0].ID == 0 && len(first[0].Voters) == 0
	}
	Equal(c, "that the replica is erased", c.RunUntil(5*time.Second, erased), true)
	restartEmpty(c, c.Nodes[East][1:])
	c.Run(time.Second)
	c.RestartNode(East, holder)
}

// A drain exchanges one voter while another is paused. After a power loss the third is on a disk from before that.
func TestAShardWaitsForANewVoterThatAloneHasAWrite(t *testing.T) {
	c := NewClusterOf(t, 4, WithOneLog)
	c.Create("acme", East)
	third, paused, drained, newcomer := c.Nodes[East][0], c.Nodes[East][1], c.Nodes[East][2], c.Nodes[East][3]
	old := third.Synced()
	drain := &pb.ChangeNodeRequest{Name: drained.Name, Change: "drain"}
	c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: drain}})
	c.Eventually("the move has begun", func() bool {
		return c.RunUntil(time.Second, func() bool { return HasReplicaOf(newcomer, 0) })
	})
	paused.Machine.Pause()
	c.Run(15 * time.Second)
	voters := third.Core.Vitals().Replicas[0].Voters
	Equal(c, "that the voter was exchanged", slices.Contains(voters, drained.Name), false)
	c.Sever()
	Equal(c, "the refusal", c.DoAt(third, Put("acme", "x", "1", "")).GetError(), nil)

	c.Kill(East)
	c.Kill(West)
	c.Heal()
	third.Disk = old
	c.StartRegion(West)
	for _, n := range []*Node{third, paused, drained} {
		c.StartNode(East, n, n.Disk)
	}
	c.Run(20 * time.Second)
	c.StartNode(East, newcomer, newcomer.Disk)
	c.Recover()
	c.Converge()
	Equal(c, "that the write is in force", c.InForce(West, "acme", "x"), true)
}
