package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func withAVoterMissing(t *testing.T) *Cluster {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Kill(East)
	for _, n := range c.Nodes[East][:2] {
		c.StartNode(East, n, n.Disk)
	}
	c.Run(10 * time.Second)
	return c
}

// Bug 717.
func TestAWordForDisksHoldsOnlyForItsHistories(t *testing.T) {
	c, word := withAVoterMissing(t), Vouch("disks")
	word.GetVouch().Histories = []string{"0123456789abcdef"}
	Equal(c, "the refusal", c.DoAt(c.Nodes[East][0], word).GetError().GetCode(), pb.Code_CODE_CONFLICT)

	missing := func() (histories []string) {
		c.Run(10 * time.Second)
		for _, wait := range c.Statuses()[East].Waits {
			if wait.Code == pb.WaitVotersMissing {
				histories = append(histories, wait.History)
			}
		}
		return histories
	}
	all := missing()
	Equal(c, "the groups that wait", len(all), c.Config.Shards+1)

	word.GetVouch().Histories = all[:len(all)-1]
	Equal(c, "the error", c.DoAt(c.Nodes[East][0], word).GetError(), nil)
	left := missing()
	Equal(c, "the groups that still wait", len(left), 1)
	Equal(c, "its history", left[0], all[len(all)-1])
}

// Bug 733.
func TestAWordThatARunningNodeMissedIsNotCalledDone(t *testing.T) {
	c := withAVoterMissing(t)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicCall })
	Equal(c, "that its outcome is unknown", c.DoAt(c.Nodes[East][0], Vouch("disks")).GetError().GetOutcomeUnknown(), true)
}

// The directory takes these words, since its leader is the node that is given them.
func TestAWordForShardsThatARunningNodeMissedIsNotCalledDone(t *testing.T) {
	c := NewCluster(t)
	leader := c.Leader(East, replica.DirectoryGroup)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicCall })
	for _, word := range []string{"recovery", "fork"} {
		refusal := c.DoAt(leader, c.Dated(Vouch(word))).GetError()
		Equal(c, "that the outcome of "+word+" is unknown", refusal.GetOutcomeUnknown(), true)
	}
}
