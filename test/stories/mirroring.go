package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// HoldBacklog loses West's entries on the link, and lets its heartbeats through.
func (c *Cluster) HoldBacklog() {
	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
}

func (c *Cluster) AvoidedNodes(region pb.Region) (count int) {
	for _, n := range c.Nodes[region] {
		if n.Core.Avoided() {
			count++
		}
	}
	return count
}

func (c *Cluster) Routes(region pb.Region) *pb.RoutesResponse {
	return c.Must(region, &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}}).GetRoutes()
}

func (c *Cluster) ReadsFrom(by pb.Region, n *Node, request *pb.Request, want string) {
	c.Helper()
	if r := c.DoAt(n, request); string(r.GetGet().GetValue()) != want || r.AnsweredBy != by {
		c.Fatalf("%s answered %v, want %s by %v", n.Name, r, want, by)
	}
}

// Greeting reports whether a message introduces a shard's leader to its peer shard.
func Greeting(topic machine.Topic, body []byte) bool {
	var e mirrorpb.Envelope
	return (topic == machine.TopicMirror || topic == machine.TopicMirrorBeat) && e.UnmarshalVT(body) == nil && len(e.Hellos) > 0
}

// FourMegabytes is a commit that compresses to half of that.
func FourMegabytes(seed int) *pb.Request {
	request := &pb.CommitRequest{Tenant: "acme"}
	for i := range 4 {
		request.Ops = append(request.Ops, &pb.Op{Key: fmt.Sprint("catalogue-", i), Value: []byte(Noise(seed+i, 500<<10))})
	}
	return &pb.Request{Body: &pb.Request_Commit{Commit: request}}
}

// WithAnItem returns a cluster whose ledger has one item, of which no log has a copy, and that item's id.
func WithAnItem(t *testing.T) (*Cluster, string) {
	c := Stocked(t)
	c.Strand("acme", Put("acme", "x", Scrambled("x"), ""))
	c.BringBack(East)
	c.PutFiller(West, 100)
	c.Checkpoint()
	return c, c.Ledger(West)[0].Id
}

func (c *Cluster) AwaitHaltInWest() {
	c.Helper()
	halted := func() bool {
		for _, n := range c.Nodes[West] {
			for s := range n.Core.Replicas {
				if s.ShardState().Halted {
					return true
				}
			}
		}
		return false
	}
	Equal(c, "that West has halted", c.RunUntil(time.Minute, halted), true)
}

// ShareLink has the connections from West to East that have something to send share so many bytes a second evenly, as TCP would.
// A message keeps the share that it had when it was sent, so the link is slower to recover than a real one.
func (c *Cluster) ShareLink(bytesPerSecond int) { c.shareLink(bytesPerSecond, 0) }

// ShareLinkButForHeartbeats gives no share to what is about to be gone. It is for a story in which a backlog must get the whole
// link: a heartbeat that is gone in a millisecond would otherwise halve that for as long as an envelope takes.
func (c *Cluster) ShareLinkButForHeartbeats(bytesPerSecond int) {
	c.shareLink(bytesPerSecond, 5*time.Millisecond)
}

func (c *Cluster) shareLink(bytesPerSecond int, negligible time.Duration) {
	type connection struct {
		from, to machine.Peer
		lane     machine.Lane
	}
	busyUntil, usual := map[connection]time.Duration{}, c.Delay
	var queued time.Duration
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if queued = 0; from.Site != machine.West || to.Site != machine.East {
			return
		}
		on, sharers := connection{from.Peer, to, topic.Lane()}, 1
		for other, until := range busyUntil {
			if other != on && until > c.Now()+negligible {
				sharers++
			}
		}
		busyUntil[on] = max(busyUntil[on], c.Now()) + time.Duration(sharers*len(body))*time.Second/time.Duration(bytesPerSecond)
		queued = busyUntil[on] - c.Now()
	}
	c.Delay = func(from, to machine.Peer) time.Duration { return usual(from, to) + queued }
}

// Leader returns the node that leads a group.
func (c *Cluster) Leader(region pb.Region, id replica.GroupID) *Node {
	c.Helper()
	for _, n := range c.Nodes[region] {
		if slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == id && r.Status.Leading }) {
			return n
		}
	}
	c.Fatalf("group %d has no leader in %s", id, region.Name())
	return nil
}

// RaftTerms adds up the terms of all replicas on live nodes. It rises with every change of leader.
func (c *Cluster) RaftTerms() (sum uint64) {
	for _, n := range slices.Concat(c.Nodes[East], c.Nodes[West]) {
		if !n.Machine.Dead() {
			for _, r := range n.Core.Vitals().Replicas {
				sum += r.Status.RaftTerm
			}
		}
	}
	return sum
}

func (c *Cluster) KeepsItsLeaders(during func()) {
	c.Helper()
	before := c.RaftTerms()
	during()
	c.Run(30 * time.Second)
	Equal(c, "the sum of Raft terms", c.RaftTerms(), before)
}

// NewSteadyCluster has one shard, with a tenant of each region's, and every leader where it is placed.
func NewSteadyCluster(t *testing.T) *Cluster {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.ManualFailover = 1, true })
	c.Create("east", East)
	c.Create("west", West)
	c.Run(10 * time.Second)
	return c
}

// Noise returns a document that compresses to no less than size.
func Noise(seed, size int) string {
	document := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(document)
	return fmt.Sprintf(`"%x"`, document)
}

func (c *Cluster) VouchForDisks(region pb.Region) {
	c.Must(region, Vouch("disks"))
	c.Run(time.Second)
	if !slices.ContainsFunc(c.Takeovers(region), func(t *pb.Takeover) bool { return len(t.LossWindows) > 0 }) {
		c.Fatalf("%s reports no loss window", region.Name())
	}
}
