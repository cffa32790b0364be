package copies

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// awaitALatecomer stops two processes of an isolated East. The first returns and waits for the second, which can prove
// that nothing is lost.
func awaitALatecomer(t *testing.T, meanwhile func(c *Cluster, running *Node)) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Isolate(East)
	first, second := c.Nodes[East][0], c.Nodes[East][1]
	first.Crash()
	second.Crash()
	c.StartNode(East, first, first.Disk)
	c.Run(5 * time.Second)
	meanwhile(c, c.Nodes[East][2])
	c.Run(5 * time.Second)
	c.StartNode(East, second, second.Disk)
	c.Run(5 * time.Second)
	c.Heal()
	c.Run(20 * time.Second)
	Equal(c, "that East takes a write", c.TakesAWrite(East, "acme"), true)
	Equal(c, "the number of losses", len(c.Losses(East)), 0)
}

func TestARefusedWordForTheRegionEndsNoWaitForAMachine(t *testing.T) {
	t.Run("with no word", func(t *testing.T) { awaitALatecomer(t, func(*Cluster, *Node) {}) })
	t.Run("with a word for another history", func(t *testing.T) {
		knownissue.Expect(t, 2740, "the number of losses is [1-9]")
		awaitALatecomer(t, func(c *Cluster, running *Node) {
			word := Vouch("region")
			word.GetVouch().Histories = []string{pb.HistoryName(1)}
			refusal := c.DoAt(running, word).GetError()
			Equal(c, "the refusal", refusal.GetCode(), pb.Code_CODE_CONFLICT)
			Equal(c, "that its outcome is unknown", refusal.GetOutcomeUnknown(), false)
		})
	})
}
