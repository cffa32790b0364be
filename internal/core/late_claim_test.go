package core_test

import (
	"bytes"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
)

// East runs for a moment with calendars that are ahead, so its disks take high IDs. The witness hears of those only once
// East is back on older disks, under lower IDs. Its next restart is on proved disks, and must need no operator.
func TestALateWordOfALostDiskDoesNotStopATakeover(t *testing.T) {
	newCluster(t, func(c *core.Config) { c.Shards = 1 }).takeOverAfterALateWordOfALostDisk(func() {})
}

// The witness has just restarted, and the late word is the first that it hears of each node.
func TestALateWordOfALostDiskToARestartedWitnessDoesNotStopATakeover(t *testing.T) {
	c := newCluster(t, func(c *core.Config) { c.Shards = 1 })
	late := map[machine.Peer][][]byte{}
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if topic == machine.TopicGrant && from.Site == machine.East && c.Delay(from.Peer, to) > time.Second {
			late[from.Peer] = append(late[from.Peer], bytes.Clone(body))
		}
	}
	c.takeOverAfterALateWordOfALostDisk(func() {
		equal(c, "that a message was held up", len(late) > 0, true)
		c.witness.Kill()
		c.witness = c.Start("witness", c.witness.Self().Peer, 0)
		witness.New(c.witness)
		for _, n := range c.nodes[east] {
			for _, message := range late[n.peer] { // The simulator brings a new process nothing that was sent to the last.
				n.machine.Send(c.witness.Self().Peer, machine.TopicGrant, message)
			}
		}
		c.Run(10 * time.Second)
	})
}

func (c *cluster) takeOverAfterALateWordOfALostDisk(meanwhile func()) {
	c.create("acme", west)
	old, usual, began := c.disks(east), c.Delay, c.nodes[east][0].machine.Wall().Add(-c.Now())
	c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.West }
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site == machine.East && to.Site == machine.Witness {
			return 20 * time.Second
		}
		return usual(from, to)
	}
	c.calendar = began.Add(100 * time.Hour)
	c.restartWith(east, c.disks(east))
	c.Run(500 * time.Millisecond)
	c.heal()
	c.Delay, c.calendar = usual, began
	c.restartWith(east, old)
	c.Run(30 * time.Second)
	c.converge()
	meanwhile()

	c.kill(west)
	c.crash(east)
	c.start(east)
	c.awaitOwner("acme", east)
	c.insist(east, put("acme", "a", "1", ""), "")
}
