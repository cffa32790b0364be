package olddisks

import (
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A shard's new leader begins an incarnation, but the disks are those that the operator spoke of (bug 390).
func TestAVouchOutlastsAnElection(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Kill(West)
	c.RestartWith(East, c.Disks(East))
	c.Run(2 * time.Second)
	word := Vouch("region")
	word.GetVouch().FormerMachinesOff = true
	c.Must(East, word)

	leader := c.Status(East).Shards[0].Leader
	paused := c.Nodes[East][slices.IndexFunc(c.Nodes[East], func(n *Node) bool { return n.Name == leader })]
	paused.Machine.Pause()
	c.Run(time.Second)
	paused.Machine.Resume()

	c.Run(15 * time.Second)
	Equal(c, "the state of shard 0", c.Status(East).Shards[0].State, "serving")
	c.Must(East, Put("acme", "a", "1", ""))
}

// Each directory still names the other's last history, which is no sign of other machines.
func TestAPlainPowerLossOfBothRegionsNamesNoRival(t *testing.T) {
	c := NewCluster(t)
	c.RestartWith(East, c.Disks(East))
	c.RestartWith(West, c.Disks(West))
	c.Run(15 * time.Second)
	Equal(c, "that East waits for a recovery", c.WaitsFor(East, pb.WaitBothForgot), true)
	Equal(c, "that East warns of a rival", c.HasAlarm(East, "rival_machines"), false)
	c.Recover()
}
