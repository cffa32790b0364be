package requests

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// keepStrangers heals the link for probes and reads, and still keeps each region from hearing of the other's terms.
func keepStrangers(c *Cluster) {
	var news bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		news = topic == machine.TopicGrant || Greeting(topic, body)
	}
	c.Blocked = func(from, to machine.Peer) bool { return from.Site != to.Site && news }
}

// showInWest has West write a record of acme, and each of its nodes show it.
func showInWest(c *Cluster) {
	token := c.Must(West, Put("acme", "a", "2", "")).GetCommit().Token
	for _, n := range c.Nodes[West] {
		c.ReadsFrom(pb.Region_REGION_UNSPECIFIED, n, Get("acme", "a", token), "2")
	}
}

// neverLacksTheWrite demands that a node shows the write of showInWest, or nothing.
func neverLacksTheWrite(c *Cluster, n *Node) {
	c.Helper()
	if r := c.DoAt(n, Get("acme", "a", "")); r.GetError() == nil && string(r.GetGet().GetValue()) != "2" {
		c.Fatalf("%s shows less than before its restart: %v", n.Name, r)
	}
}

// newCutCluster has two sites, and a tenant with a record that both have.
func newCutCluster(t *testing.T, home pb.Region) *Cluster {
	c := NewCluster(t, TwoSites)
	c.Create("acme", home)
	c.Must(home, Put("acme", "a", "1", ""))
	c.Converge()
	c.Cut()
	return c
}

func TestNoReadIsPassedToARegionThatHasNotHeardOfItsDeposition(t *testing.T) {
	c := newCutCluster(t, East)
	old := c.Disks(West)
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	showInWest(c)
	keepStrangers(c)
	c.RestartWith(West, c.Disks(West))
	c.Run(5 * time.Second)
	for _, n := range c.Nodes[West] {
		neverLacksTheWrite(c, n)
	}

	// This node's own replica says that there was no takeover, and the others are not there to correct it.
	c.Kill(West)
	c.StartNode(West, c.Nodes[West][0], old[0])
	c.Run(5 * time.Second)
	neverLacksTheWrite(c, c.Nodes[West][0])
}

// Until West's shard accepts the takeover, an operator could still have West take over with its write.
func TestAReadIsPassedToASurvivorOnceItsTakeoverIsAccepted(t *testing.T) {
	c := newCutCluster(t, West)
	showInWest(c)
	c.Kill(West)
	c.Must(East, ConfirmDown(West))
	c.AwaitOwner("acme", East)
	keepStrangers(c)
	c.StartRegion(West)
	c.Run(5 * time.Second)
	for _, n := range c.Nodes[West] {
		neverLacksTheWrite(c, n)
	}

	responses, await := c.SendAll(c.Nodes[West][0], Get("acme", "a", ""))
	c.Run(500 * time.Millisecond)
	c.Heal()
	await()
	Equal(c, "the record that a waiting read shows", string(responses[0].GetGet().GetValue()), "1")
}
