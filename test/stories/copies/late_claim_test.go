package copies

import (
	"bytes"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// East runs for a moment with calendars that are ahead, so its disks take high IDs. The witness hears of those only once
// East is back on older disks, under lower IDs. Its next restart is on proved disks, and must need no operator.
func TestALateWordOfALostDiskDoesNotStopATakeover(t *testing.T) {
	takeOverAfterALateWordOfALostDisk(NewCluster(t, func(c *core.Config) { c.Shards = 1 }), func() {})
}

// The witness has just restarted, and the late word is the first that it hears of each node.
func TestALateWordOfALostDiskToARestartedWitnessDoesNotStopATakeover(t *testing.T) {
	c := NewCluster(t, func(c *core.Config) { c.Shards = 1 })
	late := map[machine.Peer][][]byte{}
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if topic == machine.TopicGrant && from.Site == machine.East && c.Delay(from.Peer, to) > time.Second {
			late[from.Peer] = append(late[from.Peer], bytes.Clone(body))
		}
	}
	takeOverAfterALateWordOfALostDisk(c, func() {
		Equal(c, "that a message was held up", len(late) > 0, true)
		c.Witness.Kill()
		c.Witness = c.Start("witness", c.Witness.Self().Peer, 0)
		witness.New(c.Witness)
		for _, n := range c.Nodes[East] {
			for _, message := range late[n.Peer] { // The simulator brings a new process nothing that was sent to the last.
				n.Machine.Send(c.Witness.Self().Peer, machine.TopicGrant, message)
			}
		}
		c.Run(10 * time.Second)
	})
}

func takeOverAfterALateWordOfALostDisk(c *Cluster, meanwhile func()) {
	c.Create("acme", West)
	old, usual, began := c.Disks(East), c.Delay, c.Nodes[East][0].Machine.Wall().Add(-c.Now())
	c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.West }
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site == machine.East && to.Site == machine.Witness {
			return 20 * time.Second
		}
		return usual(from, to)
	}
	c.Calendar = began.Add(100 * time.Hour)
	c.RestartWith(East, c.Disks(East))
	c.Run(500 * time.Millisecond)
	c.Heal()
	c.Delay, c.Calendar = usual, began
	c.RestartWith(East, old)
	c.Run(30 * time.Second)
	c.Converge()
	meanwhile()

	c.Kill(West)
	c.Crash(East)
	c.StartRegion(East)
	c.AwaitOwner("acme", East)
	c.Insist(East, Put("acme", "a", "1", ""), "")
}
