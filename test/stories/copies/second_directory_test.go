package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	. "tidewell.dev/homeport/test/stories"
)

// startAmong starts a node of East whose settings name these founders.
func startAmong(c *Cluster, founders []*Node, n *Node) {
	all := c.Nodes[East]
	c.Nodes[East] = founders
	c.StartNode(East, n, n.Disk)
	c.Nodes[East] = all
}

func replicasOn(nodes []*Node) (count int) {
	for _, n := range nodes {
		for _, r := range n.Core.Vitals().Replicas {
			if slices.Contains(r.Voters, n.Name) {
				count++
			}
		}
	}
	return count
}

func TestServingNodesIgnoreANewNodeThatOnceFoundedItself(t *testing.T) {
	for name, link := range map[string]func(*Cluster){"linked": (*Cluster).Heal, "cut": (*Cluster).Cut} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterWithATenantEach(t)
			held := replicasOn(c.Nodes[East])
			added := &Node{Name: "east-3", Disk: memfs.NewCrashable()}
			added.Peer = machine.Peer{Site: machine.East, Address: "east-3:1"}
			for range 10 { // so that its map has the higher version
				startAmong(c, []*Node{added}, added)
				c.Run(8 * time.Second)
				added.Crash()
			}
			link(c)
			c.Must(East, Put("acme", "y", "1", ""))

			c.StartNode(East, added, added.Disk)
			c.Cleanup(added.Kill)
			c.Run(15 * time.Second)
			Equal(c, "the number of replicas", replicasOn(c.Nodes[East]), held)
			Equal(c, "that there is an alarm", c.HasAlarm(East, "directory_ignored"), true)

			c.Heal()
			c.Converge()
			c.Crash(East) // A directory that has restarted recalls any later map.
			c.StartRegion(East)
			c.Run(15 * time.Second)
			c.Converge()
			Equal(c, "the number of replicas", replicasOn(c.Nodes[East]), held)
			Equal(c, "that the write is in force", c.InForce(West, "acme", "y"), true)
			Equal(c, "the number of losses", len(c.Losses(East)), 0)

			var misled bool
			c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
				e := &mirrorpb.Envelope{}
				probe := topic == machine.TopicMirrorBeat && e.UnmarshalVT(body) == nil && e.Probe
				misled = misled || probe && from.Site == machine.West && to == added.Peer
			}
			c.Run(10 * time.Second)
			Equal(c, "that West looks for East's shards on the new node", misled, false)
		})
	}
}

// East has left its founders, and has the only copy of a survivor's write. After a stop, the founders start first.
func TestRestartedNodesKeepTheirReplicasFromFormerFounders(t *testing.T) {
	for name, story := range map[string]struct{ oldDisks, mapsLost bool }{
		"empty disks":           {},
		"old disks":             {oldDisks: true},
		"old disks and no maps": {oldDisks: true, mapsLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, 6, WithOneLog)
			c.Create("acme", East)
			c.Run(5 * time.Second)
			old := c.Disks(East)
			founders, later := c.DrainFounders()
			c.Kill(West)
			c.Eventually("East has taken over", func() bool { return c.Status(East).Deposed == West })
			c.EpochOfAWrite(East, "acme")
			c.Must(East, Put("acme", "y", "1", ""))
			held := replicasOn(later)

			c.Crash(East)
			c.Nodes[East] = founders
			if !story.oldDisks {
				old = nil
			}
			c.RestartWith(East, old)
			for _, n := range later {
				c.Run(7 * time.Second)
				if n == later[1] {
					Equal(c, "that the founders are ignored", later[0].HasAlarm(c, "directory_ignored"), !story.mapsLost)
				}
				if story.mapsLost {
					Equal(c, "the error", n.Disk.Remove("data/charts"), nil)
				}
				c.StartNode(East, n, n.Disk)
			}
			c.Run(30 * time.Second)
			Equal(c, "the number of replicas", replicasOn(later), held)

			c.Kill(East)
			c.Nodes[East] = later
			c.Recover()
			Equal(c, "that the write is in force", c.InForce(East, "acme", "y"), true)
		})
	}
}
