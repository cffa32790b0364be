package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// keepStrangers heals the link for probes and reads, and still keeps each region from hearing of the other's terms.
func (c *cluster) keepStrangers() {
	var news bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		news = topic == machine.TopicGrant || greeting(topic, body)
	}
	c.Blocked = func(from, to machine.Peer) bool { return from.Site != to.Site && news }
}

// showInWest has West write a record of acme, and each of its nodes show it.
func (c *cluster) showInWest() {
	token := c.must(west, put("acme", "a", "2", "")).GetCommit().Token
	for _, n := range c.nodes[west] {
		c.readsFrom(pb.Region_REGION_UNSPECIFIED, n, get("acme", "a", token), "2")
	}
}

// neverLacksTheWrite demands that a node shows the write of showInWest, or nothing.
func (c *cluster) neverLacksTheWrite(n *node) {
	c.Helper()
	if r := c.doAt(n, get("acme", "a", "")); r.GetError() == nil && string(r.GetGet().GetValue()) != "2" {
		c.Fatalf("%s shows less than before its restart: %v", n.name, r)
	}
}

// newCutCluster has two sites, and a tenant with a record that both have.
func newCutCluster(t *testing.T, home pb.Region) *cluster {
	c := newCluster(t, twoSites)
	c.create("acme", home)
	c.must(home, put("acme", "a", "1", ""))
	c.converge()
	c.cut()
	return c
}

func TestNoReadIsPassedToARegionThatHasNotHeardOfItsDeposition(t *testing.T) {
	c := newCutCluster(t, east)
	old := c.disks(west)
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	c.showInWest()
	c.keepStrangers()
	c.restartWith(west, c.disks(west))
	c.Run(5 * time.Second)
	for _, n := range c.nodes[west] {
		c.neverLacksTheWrite(n)
	}

	// This node's own replica says that there was no takeover, and the others are not there to correct it.
	c.kill(west)
	c.startNode(west, c.nodes[west][0], old[0])
	c.Run(5 * time.Second)
	c.neverLacksTheWrite(c.nodes[west][0])
}

// Until West's shard accepts the takeover, an operator could still have West take over with its write.
func TestAReadIsPassedToASurvivorOnceItsTakeoverIsAccepted(t *testing.T) {
	c := newCutCluster(t, west)
	c.showInWest()
	c.kill(west)
	c.must(east, confirmDown(west))
	c.awaitOwner("acme", east)
	c.keepStrangers()
	c.start(west)
	c.Run(5 * time.Second)
	for _, n := range c.nodes[west] {
		c.neverLacksTheWrite(n)
	}

	responses, await := c.sendAll(c.nodes[west][0], get("acme", "a", ""))
	c.Run(500 * time.Millisecond)
	c.heal()
	await()
	equal(c, "the record that a waiting read shows", string(responses[0].GetGet().GetValue()), "1")
}
