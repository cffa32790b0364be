package damage

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// misinform changes a text in the Raft entries that some nodes are sent.
func misinform(c *Cluster, text, by string, nodes ...*Node) {
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		isOne := slices.ContainsFunc(nodes, func(n *Node) bool { return n.Peer == to })
		if isOne && (topic == machine.TopicRaft || topic == machine.TopicLeaseRaft) {
			copy(body, bytes.ReplaceAll(body, []byte(text), []byte(by)))
		}
	}
}

// withAnOddFollower has one put the record "wrong" where the others put "right", as a bug in applying might.
func withAnOddFollower(c *Cluster) *Node {
	_, followers := c.LeaderOf(East, "acme")
	odd := followers[0]
	misinform(c, "right", "wrong", odd)
	c.Must(East, Put("acme", "right", "1", ""))
	c.Run(20 * time.Millisecond)
	c.Must(East, Put("acme", "later", "1", ""))
	return odd
}

func TestAReplicaThatDiffersFallsSilentKeepsItsFilesAndIsRebuilt(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	odd := withAnOddFollower(c)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSnapshot })
	for range 2 {
		c.Run(3 * time.Second)
		c.ReadsEverywhere(East, "right", "1")
		Equal(c, "that an alarm names it", c.HasAlarm(East, "replica_differs: the replica of shard 0 on "+odd.Name), true)
		c.RestartNode(East, odd)
	}
	c.Heal()
	c.Eventually("it is rebuilt", odd.Core.Ready)
	c.Converge()
	c.ReadsEverywhere(East, "right", "1")
	Equal(c, "that it still differs", c.HasAlarm(East, "replica_differs"), false)
	Equal(c, "that an alarm names its files", c.HasAlarm(East, "files_kept: "+odd.Name), true)
	kept, _ := odd.Disk.List("data/copies/unfiled")
	Equal(c, "that they have its own record", filesHave(odd, "data/copies/unfiled/"+kept[0], "wrong"), true)
	Equal(c, "the items of the ledger", len(c.Ledger(East)), 0)
	Equal(c, "the losses, where it has surely not led", len(c.Losses(East)), 0)
}

func filesHave(n *Node, folder, text string) bool {
	names, _ := n.Disk.List(folder)
	return slices.ContainsFunc(names, func(name string) bool {
		data, _ := durable.ReadFile(n.Disk, folder+"/"+name)
		return bytes.Contains(data, []byte(text))
	})
}

func TestAComparisonOfReplicasNamesTheOddOne(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	compare := func() *pb.DigestResponse {
		request := &pb.DigestRequest{Shard: new(uint32(0)), Replicas: true}
		return c.Must(East, &pb.Request{Body: &pb.Request_Digest{Digest: request}}).GetDigest()
	}
	for range c.Nodes[East] {
		Equal(c, "what a comparison finds", compare().String(), "")
	}
	odd := withAnOddFollower(c)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSnapshot })
	for range c.Nodes[East] {
		Equal(c, "who differs", strings.Join(compare().DifferingReplicas, " "), odd.Name)
	}
}

func TestAReplicaOfTheDirectoryThatDiffersIsNamedAndRebuilt(t *testing.T) {
	c := NewCluster(t)
	c.Create("right", East)
	compare := func() *pb.DigestResponse {
		request := &pb.DigestRequest{Replicas: true}
		return c.Must(East, &pb.Request{Body: &pb.Request_Digest{Digest: request}}).GetDigest()
	}
	Equal(c, "what a comparison finds", compare().String(), "")
	odd := c.Nodes[East][2]
	if odd == c.Leader(East, replica.DirectoryGroup) {
		odd = c.Nodes[East][1]
	}
	misinform(c, "right may hold", "wrong may hold", odd) // in the audit trail
	c.Must(East, SetQuota("right", new(uint64(1000))))
	c.Run(20 * time.Millisecond)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSnapshot })
	c.Run(3 * time.Second)
	Equal(c, "that an alarm names it", c.HasAlarm(East, "the replica of the directory on "+odd.Name+" differs"), true)
	Equal(c, "who differs", strings.Join(compare().DifferingReplicas, " "), odd.Name)
	c.Heal()
	c.Eventually("it is rebuilt", func() bool { return !c.HasAlarm(East, "replica_differs") })
	c.Converge()
	Equal(c, "what a comparison then finds", compare().String(), "")
}

// misinformAfterAnOutage has the leader miss some writes, and catch up with "wrong" wherever they say "right". It
// cannot tell whether it has differed since before it led.
func misinformAfterAnOutage(c *Cluster, missed func()) {
	leader, _ := c.LeaderOf(East, "acme")
	misinformOnItsReturn(c, leader, missed)
}

func misinformOnItsReturn(c *Cluster, odd *Node, missed func()) {
	odd.Kill()
	c.Run(3 * time.Second)
	missed()
	misinform(c, "right", "wrong", odd)
	c.RestartNode(East, odd)
	found := c.RunUntil(time.Minute, func() bool {
		return slices.ContainsFunc(slices.Collect(odd.Core.Replicas), (*shard.Shard).Doubted)
	})
	Equal(c, "that it is found to differ", found, true)
	c.Sent = nil // The commands that file its writes have the text too, and would make it differ a second time.
	c.Run(time.Minute)
	c.Converge()
	Equal(c, "that it was rebuilt", c.HasAlarm(East, "files_kept: "+odd.Name), true)
}

func TestAReplicaThatNeverLedFilesNothingAndListsNoLoss(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	token := c.Must(East, Put("acme", "wrong", "1", "")).GetCommit().Token
	etag := c.Must(East, Get("acme", "wrong", token)).GetGet().Etag
	c.Run(time.Second)
	_, followers := c.LeaderOf(East, "acme")
	misinformOnItsReturn(c, followers[0], func() {
		// Only the odd replica makes this write, so its outbox is the longer.
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Conditionally(Put("acme", "right", "2", ""), etag))
	})
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the items of the ledger", len(c.Ledger(region)), 0)
		Equal(c, "the losses", len(c.Losses(region)), 0)
		Equal(c, "that the ledger is complete", c.Status(region).StrandedComplete, true)
	}
}

// Each of these writes is in force, and only its record on the odd replica is left of it.
func TestNoWriteThatIsInForceGoesToTheLedger(t *testing.T) {
	c := NewCluster(t, WithOneLog, func(config *core.Config) { config.LogRetention = time.Second })
	c.Create("acme", East)
	c.Create("shop", East)
	for _, key := range []string{"kept", "replaced", "replaced-in-west", "deleted", "deleted-in-west"} {
		c.Must(East, Put("acme", key, "1", ""))
	}
	c.Run(40 * time.Second)
	odd, _ := c.LeaderOf(East, "acme")
	odd.Kill()
	c.Run(3 * time.Second)
	c.Must(East, Put("shop", "right", "1", ""))
	misinform(c, "right", "wrong", odd)
	c.RestartNode(East, odd)
	c.RunUntil(time.Minute, func() (doubted bool) {
		for s := range odd.Core.Replicas {
			doubted = s.Doubted()
		}
		return doubted
	})
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGap })
	c.Eventually("it has set its writes aside", func() bool { return c.HasAlarm(East, "files_kept") })

	c.Must(East, Put("acme", "replaced", "2", ""))
	c.Must(East, Put("acme", "deleted", "", ""))
	c.Done(East, c.Begin(East, Move(West, "acme")), 1)
	c.Must(West, Put("acme", "replaced-in-west", "2", ""))
	c.Must(West, Put("acme", "deleted-in-west", "", ""))
	c.Heal()
	c.Eventually("its write is filed", func() bool { return len(c.Ledger(West)) > 0 })
	c.Run(time.Minute)
	Equal(c, "the ledger", doubtedPuts(c), "wrong=1")
}

func TestTheWritesThatOnlyADivergedReplicaHasGoToTheLedger(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Must(East, Put("acme", "deleted", "1", ""))
	c.Must(East, Put("acme", "deleted", "", ""))
	c.Must(East, Put("acme", "shared", "1", ""))
	misinformAfterAnOutage(c, func() {
		c.Must(East, Put("acme", "shared", "2", ""))
		c.Must(East, Put("acme", "right", "1", "right-1"))
		c.Must(East, Put("acme", "right", "2", "right-2"))
	})
	Equal(c, "the ledger", doubtedPuts(c), "wrong=1 wrong=2")
}

func TestTheRecordsThatOnlyADivergedReplicaHasGoToTheLedger(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, time.Second })
	c.Create("acme", East)
	c.Must(East, Put("acme", "shared", "1", ""))
	misinformAfterAnOutage(c, func() {
		c.Must(East, Put("acme", "shared", "2", ""))
		c.Must(East, Put("acme", "right", "1", ""))
		c.Run(40 * time.Second)
	})
	Equal(c, "the ledger", doubtedPuts(c), "wrong=1")
	Equal(c, "that only a record told of it", c.Ledger(West)[0].Incomplete, true)
}

// Once the logs are trimmed, nothing is left of a delete that only the rebuilt replica made.
func TestRebuildingAReplicaThatMayHaveLedListsALoss(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, time.Second })
	c.Create("acme", East)
	c.Must(East, Put("acme", "right", "1", ""))
	c.Must(East, Put("acme", "wrong", "1", ""))
	misinformAfterAnOutage(c, func() {
		c.Must(East, Put("acme", "right", "", ""))
		c.Run(40 * time.Second)
	})
	for _, region := range []pb.Region{East, West} {
		losses := c.Losses(region)
		Equal(c, "the number of losses", len(losses), 1)
		Equal(c, "its cause", losses[0].Cause, "divergence")
		Equal(c, "its log", losses[0].Window.Log, pb.LogName(East, 0))
		Equal(c, "where it begins", losses[0].Window.AfterOffset, 0)
	}
}

// outvoteALeader has both followers misread a text in a write alike, and so outvote the leader that acknowledged it.
func outvoteALeader(t *testing.T, text, as string) (c *Cluster, token string) {
	c = NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Create("shop", East)
	leader, followers := c.LeaderOf(East, "acme")
	c.Cut()
	misinform(c, text, as, followers...)
	token = c.Must(East, Put("acme", "right", "1", "right-1")).GetCommit().Token
	leader.Kill()
	c.Run(5 * time.Second)
	c.Sent = nil
	c.RestartNode(East, leader)
	c.Run(time.Minute)
	c.Heal()
	c.Eventually("the write is filed", func() bool { return len(c.Ledger(West)) > 0 })
	Equal(c, "the ledger", doubtedPuts(c), "right=1")
	return c, token
}

func TestTheTokenOfAWriteThatOnlyADivergedLeaderMadeIsRefused(t *testing.T) {
	knownissue.Stands(t, 1121, "the answer to its token is CODE_NOT_FOUND")
	c, token := outvoteALeader(t, "right", "wrong")
	answer := c.Do(East, Get("acme", "right", token)).GetError().GetCode()
	Equal(c, "the answer to its token", answer, pb.Code_CODE_LOST)
}

func TestADivergedLeadersTokenIsRefusedIfItsPlaceIsAnotherTenants(t *testing.T) {
	c, token := outvoteALeader(t, "acme", "shop")
	for _, region := range []pb.Region{East, West} {
		refusal := c.Do(region, Get("acme", "right", token)).GetError()
		Equal(c, "the answer to its token", refusal.GetCode(), pb.Code_CODE_LOST)
		c.Expect(pb.Code_CODE_NOT_FOUND, region, Get("acme", "right", refusal.Token))
		c.Must(region, Get("shop", "right", c.Must(region, Get("shop", "right", "")).GetGet().Token))
	}
	c.Must(East, Get("acme", "later", c.Must(East, Put("acme", "later", "1", "")).GetCommit().Token))
	c.Expect(pb.Code_CODE_LOST, East, Get("acme", "right", token))
}

func doubtedPuts(c *Cluster) string {
	var puts []string
	for _, item := range c.Ledger(West) {
		Equal(c, "that an item may be in force", item.MayBeInForce, true)
		puts = append(puts, item.Ops[0].Key+"="+string(item.Ops[0].Value))
	}
	return strings.Join(puts, " ")
}
