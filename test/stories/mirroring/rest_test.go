package mirroring

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/rota"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// restingCluster has more shards on each node than are looked after all the time, and lets them come to rest.
func restingCluster(t *testing.T, configure ...func(*core.Config)) *Cluster {
	c := NewCluster(t, append(configure, func(c *core.Config) { c.Shards, c.MemoryBytes = rota.Few+8, 64<<20 })...)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Converge()
	c.Run(5 * time.Second) // The lease goes on changing for a while after the founding.
	return c
}

// beatsSent runs for a time, and counts the beats that crossed the link whole and those that were only listed.
func beatsSent(c *Cluster, d time.Duration) (whole, listed int) {
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		var e mirrorpb.Envelope
		if (topic == machine.TopicMirror || topic == machine.TopicMirrorBeat) && e.UnmarshalVT(body) == nil {
			whole, listed = whole+len(e.Beats), listed+len(e.Resting)
		}
	}
	c.Run(d)
	c.Sent = nil
	return whole, listed
}

func wantAllCurrent(c *Cluster, nodes []*Node, d time.Duration) {
	c.Helper()
	for end := c.Now() + d; c.Now() < end; c.Run(limits.RaftTick) {
		for _, n := range nodes {
			n.Core.Replicas(func(s *shard.Shard) bool {
				if !s.Current(n.Machine.Now()) {
					c.Fatalf("shard %d is not current on %s", s.ID, n.Name)
				}
				return true
			})
		}
	}
}

func TestIdleShardsRestAndStayCurrent(t *testing.T) {
	c := restingCluster(t)
	if whole, listed := beatsSent(c, 3*time.Second); listed == 0 || whole > listed/20 {
		t.Errorf("%d beats were sent whole, and %d listed", whole, listed)
	}
	heartbeats, standings := 0, 0
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		var h replicapb.NodeHeartbeat
		if topic == machine.TopicHeartbeat && h.UnmarshalVT(body) == nil {
			heartbeats, standings = heartbeats+1, standings+len(h.Standings)
		}
	}
	wantAllCurrent(c, c.EveryNode(), 4*time.Second)
	if standings > heartbeats*c.Config.Shards/4 {
		t.Errorf("%d heartbeats had %d standings", heartbeats, standings)
	}
	if lag := c.Status(West).Link.LagSeconds; lag > 0.4 {
		t.Errorf("an idle link lags by %.2f s", lag)
	}
	began := c.Now()
	token := c.Must(East, Put("acme", "a", "2", "")).GetCommit().Token
	Equal(c, "the record", string(c.Must(West, Get("acme", "a", token)).GetGet().Value), "2")
	if took := c.Now() - began; took > 100*time.Millisecond {
		t.Errorf("a resting shard's write took %v to cross", took)
	}
}

func TestRestingShardsStayCurrentWhenTheirLeaderDies(t *testing.T) {
	for late := time.Duration(0); late < limits.Rest; late += limits.Rest / 2 {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			c := restingCluster(t)
			c.Run(late)
			leader, others := c.LeaderOf(East, "acme")
			leader.Crash()
			wantAllCurrent(c, others, 4*time.Second)
			Equal(c, "the write's error", c.DoAt(others[0], Put("acme", "a", "2", "")).GetError(), nil)
		})
	}
}

// The small heartbeats still arrive. None of them may say that West has all that East has written.
func TestARestingShardsLagGrowsOnceItsWriteIsLost(t *testing.T) {
	c := restingCluster(t)
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool {
		var e mirrorpb.Envelope
		return topic == machine.TopicMirror || topic == machine.TopicMirrorBeat && e.UnmarshalVT(body) == nil && len(e.Hellos) > 0
	})
	c.Must(East, Put("acme", "a", "2", ""))
	written := c.Now()
	for range 20 {
		c.Run(100 * time.Millisecond)
		if since, lag := c.Now()-written, c.Status(West).Link.LagSeconds; lag < since.Seconds() {
			t.Fatalf("West lacks a write from %v ago, and reports a lag of %.2f s", since, lag)
		}
	}
	c.Heal()
	c.Converge()
}

func TestRestingShardsAreTakenOverAndRejoin(t *testing.T) {
	c := restingCluster(t)
	c.Sever()
	c.Must(East, Put("acme", "stranded", "1", ""))
	c.Kill(East)
	began := c.Now()
	c.EpochOfAWrite(West, "acme")
	if took := c.Now() - began; took > 5*time.Second {
		t.Errorf("the takeover took %v", took)
	}
	c.Heal()
	c.StartRegion(East)
	c.Converge()
	Equal(c, "the number of stranded writes", len(c.Ledger(West)), 1)
	c.Run(5 * time.Second)
	if whole, listed := beatsSent(c, time.Second); whole > listed/4 {
		t.Errorf("afterwards %d beats were sent whole, and %d listed", whole, listed)
	}
}

func TestNoShardRestsBeforeTheUpgrade(t *testing.T) {
	c := restingCluster(t, BeforeUpgrade)
	if _, listed := beatsSent(c, time.Second); listed != 0 {
		t.Errorf("%d beats were only listed, which the previous release would not hear", listed)
	}
	c.Upgrade()
	c.Run(25 * time.Second)
	if _, listed := beatsSent(c, time.Second); listed == 0 {
		t.Error("no shard rests after the upgrade")
	}
}

// With most of its shards summed up, the status says what it does when it lists them all.
func TestABriefStatusHasTheSumsOfAFullOne(t *testing.T) {
	c := restingCluster(t)
	for i := range 30 {
		c.Create(fmt.Sprint("tenant-", i), []pb.Region{East, West, West}[i%3])
	}
	c.Converge()
	c.Run(3 * time.Second)
	compare := func(n *Node) {
		var got [2]string
		for i, full := range []bool{false, true} {
			s := c.DoAt(n, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: full}}}).GetStatus()
			got[i] = fmt.Sprint(s.State, s.Tenants, s.TenantsOwned, s.ShardsSilent, s.StrandedComplete, s.Link.LagUnknown)
		}
		Equal(c, "the brief status", got[0], got[1])
	}
	leader, others := c.LeaderOf(East, "acme")
	largest := 0
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if topic == machine.TopicCall {
			largest = max(largest, len(body))
		}
	}
	c.DoAt(others[0], &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}})
	if largest > 20*c.Config.Shards {
		t.Errorf("a node's report took %d bytes", largest)
	}
	compare(others[0])
	// The leader's report is lost, and its followers rest.
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool {
		return topic == machine.TopicCall && bytes.Contains(body, []byte(leader.Name))
	})
	compare(others[0])
}

// West's leader goes on hearing heartbeats, but they no longer list East's streams, which have lost their followers.
func TestRestingShardsLagGrowsOnceTheirLeaderIsAlone(t *testing.T) {
	c := restingCluster(t)
	leader, _ := c.LeaderOf(East, "acme")
	c.Blocked = func(from, to machine.Peer) bool {
		self := leader.Machine.Self().Peer
		return from.Site == machine.East && from != self && to.Site != machine.East || from.Site == to.Site && (from == self) != (to == self)
	}
	began := c.Now()
	for range 20 {
		c.Run(100 * time.Millisecond)
		if since, lag := c.Now()-began, c.Status(West).Link.LagSeconds; lag < since.Seconds() {
			t.Fatalf("East's leader has been alone for %v, and West reports a lag of %.2f s", since, lag)
		}
	}
}

func TestRestingShardsGrantsAreRenewedTogether(t *testing.T) {
	c := restingCluster(t)
	renewals, named := 0, 0
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		var e leasepb.Envelope
		if topic == machine.TopicLease && e.UnmarshalVT(body) == nil && e.GetShare().GetGrants() != nil {
			renewals++
			named += len(e.GetShare().Grants.Shards)
		}
	}
	c.Run(10 * time.Second)
	if renewals == 0 || named > 0 {
		t.Errorf("%d answers named %d shards", renewals, named)
	}
	c.Must(East, Put("acme", "a", "2", ""))
}

// A region that rejoins has no lease until it has caught up, and its shards need their grants all that while.
func TestARejoinOfManyShardsOutlastsTheirGrants(t *testing.T) {
	c := restingCluster(t)
	c.Freeze(East)
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "a", "2", ""))
	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.Thaw(East)
	c.Run(2 * limits.LongestLease)
	Equal(c, "the deposed region", c.Status(East).Deposed, East)
	c.Reunite()
	Equal(c, "the record", string(c.Must(East, Get("acme", "a", "")).GetGet().Value), "2")
}
