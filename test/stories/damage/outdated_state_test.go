package damage

import (
	"testing"

	"tidewell.dev/homeport/internal/core"
	. "tidewell.dev/homeport/test/stories"
)

// The only state that can be read is on a disk from before West's log took a new incarnation.
func TestAReassemblyWithAnOutdatedStateFilesNoWriteThatIsInForce(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Attend()
	c.Create("acme", East)
	c.Create("zenith", West)
	c.Checkpoint()
	third := c.Nodes[East][2]
	old := third.Synced()
	c.RestartWith(West, c.Disks(West))
	c.EpochOfAWrite(West, "zenith")
	c.Must(West, Put("zenith", "z", "1", ""))
	c.PushOutOfTheRaftLog()
	c.SpoilState(c.Nodes[East][:2])
	third.Kill()
	third.Disk = old
	c.StartRegion(East)
	c.AwaitSurrender()
	c.AwaitOwner("acme", West)
	c.WantLedger("")
	Equal(c, "West's record", string(c.Must(East, Get("zenith", "z", "")).GetGet().GetValue()), "1")
}
