package moves

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestAWitnessThatRepeatsAParcelAddsNothingToTheLog(t *testing.T) {
	c := CutBehind(t, Put("acme", "a", Noise(0, 20<<10), ""))
	var parcel []byte
	var receiver machine.Peer
	replicated := 0
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if topic == machine.TopicParcel && to.Site == machine.West && parcel == nil {
			parcel, receiver = slices.Clone(body), to
		}
		if topic == machine.TopicRaft && from.Site == machine.West {
			replicated += len(body)
		}
	}
	c.AwaitOwner("acme", West)
	replicated = 0
	for range 100 {
		c.Witness.Send(receiver, machine.TopicParcel, slices.Clone(parcel))
		c.Run(10 * time.Millisecond)
	}
	if replicated > 2*len(parcel) {
		t.Fatalf("West replicated %d bytes for the repeats of a parcel of %d", replicated, len(parcel))
	}
	c.Heal()
	c.Converge()
}

// The way to the witness carries 4 Mbit/s, and both leases depend on it.
func TestALargeParcelIsNotRepeatedWhileItIsOnItsWay(t *testing.T) {
	c := CutBehind(t, FourMegabytes(0))
	c.NarrowLink(512 << 10)
	queue, large := c.Sent, 0
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if queue(from, to, topic, body); topic == machine.TopicParcel && from.Site == machine.East && len(body) > 1<<20 {
			large++
		}
	}
	c.AwaitOwner("acme", West)
	Equal(c, "the times that it was sent", large, 1)
}

// The parcels are lost until East has given up the part of its log that they would carry.
func TestNoParcelSkipsALogThatWasAbandoned(t *testing.T) {
	c := CutBehind(t, Put("acme", "a", "1", ""), func(config *core.Config) { config.LogRetention, config.LogBudgetBytes = 2*time.Second, 1000 })
	cut, lost, isParcel := c.Blocked, true, false
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		isParcel = topic == machine.TopicParcel
	}
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || lost && isParcel }
	c.Overspend(East, "bolt")
	c.Run(20 * time.Second)
	lost = false
	c.Run(20 * time.Second)
	c.Heal()
	c.Converge()
	c.Must(c.Tenant(East, "acme").Owner, Get("acme", "a", ""))
	c.Must(West, Get("bolt", "19", ""))
}

// The cut begins as the move is applied, and the shard then loses its leader in one region or both, or every node restarts in turn.
func TestAMoveThatACutCaughtOutlivesItsShardsLeaders(t *testing.T) {
	kill := func(c *Cluster, region pb.Region) {
		leader, _ := c.LeaderOf(region, "acme")
		leader.Kill()
	}
	for name, fault := range map[string]func(*Cluster){
		"in East": func(c *Cluster) { kill(c, East) },
		"in West": func(c *Cluster) { kill(c, West) },
		"in both": func(c *Cluster) { kill(c, East); kill(c, West) },
		"every node restarts": func(c *Cluster) {
			for i := range 3 {
				for _, region := range []pb.Region{East, West} {
					n := c.Nodes[region][i]
					n.Crash()
					c.StartNode(region, n, n.Disk)
				}
				c.Run(3 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards = 1 })
			c.Create("acme", East)
			c.RestartWith(East, c.Disks(East)) // West's inbox now takes only batches that carry a key
			c.Converge()
			c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
			c.Must(East, Put("acme", "a", "1", ""))
			o := c.Begin(East, Move(West, "acme"))
			c.Eventually("East gives acme up", func() bool { return c.Tenant(East, "acme").GetOwner() == West })
			c.Sever()
			fault(c)

			c.Run(30 * time.Second)
			c.Must(West, Put("acme", "b", "1", ""))
			c.Must(West, Get("acme", "a", ""))
			c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, East, Put("acme", "b", "2", ""))
			Equal(c, "the tenants in transit", c.Status(East).TenantsInTransit, 0)
			c.Heal()
			c.Done(East, o, 1)
		})
	}
}

// The witness holds a parcel back until East has returned on disks from before the move, and has been confirmed.
func TestAParcelOfAnEarlierRunIsRefused(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	old := c.Disks(East)
	c.CutAsTenantsAreGivenUp(East, "acme")
	var parcel []byte
	cut, isParcel := c.Blocked, false
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if isParcel = topic == machine.TopicParcel && to.Site == machine.West; isParcel && len(body) > len(parcel) {
			parcel = slices.Clone(body)
		}
	}
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || isParcel }
	c.Eventually("a parcel is sent", func() bool { return parcel != nil })

	c.RestartWith(East, old)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.Poll(East, Put("acme", "a", "1", ""), func(r *pb.Response) bool { return r.GetCommit() != nil })
	for _, n := range c.Nodes[West] {
		c.Witness.Send(n.Peer, machine.TopicParcel, slices.Clone(parcel))
	}
	c.Run(time.Second)
	Equal(c, "the owner in West", c.Tenant(West, "acme").Owner, East)
}

// As above, but only the shard's machines return on old disks in East, so West does not disown the parcel's founding. West may then
// return on old disks too, and so with the inbox key that the parcel carries. No entry crosses the link meanwhile, and the order does not reach the shard again.
func TestAParcelOfAMoveThatWasLostMakesNoSecondWriter(t *testing.T) {
	for name, westToo := range map[string]bool{"East's shard": false, "West too": true} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, 6, ManualFailover, func(config *core.Config) { config.Shards = 4 })
			tenant, machines := c.TenantApartFromTheDirectory(East)
			c.Create(tenant, East)
			putBackEast, oldWest := c.CopyDisksOf(East, machines), c.Disks(West)
			var (
				parcel []byte
				last   machine.Topic
			)
			c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
				if last = topic; topic == machine.TopicParcel && to.Site == machine.West && len(body) > len(parcel) {
					parcel = slices.Clone(body)
				}
			}
			entries := func(_, _ machine.Peer) bool { return last == machine.TopicMirror }
			c.Blocked = entries
			for range 10 {
				c.Must(East, Put(tenant, "a", "0", ""))
			}
			c.Begin(East, Move(West, tenant))
			c.Eventually("East gives the tenant up", func() bool { return c.Tenant(East, tenant).GetOwner() == West })
			c.Sever()
			cut := c.Blocked
			c.Blocked = func(from, to machine.Peer) bool {
				return cut(from, to) || last == machine.TopicParcel && to.Site == machine.West
			}
			c.Eventually("a parcel is sent", func() bool { return parcel != nil })

			putBackEast()
			c.Blocked = func(from, to machine.Peer) bool {
				return entries(from, to) || last == machine.TopicParcel || last == machine.TopicCall && from.Site == machine.East
			}
			c.Run(30 * time.Second)
			if westToo {
				c.RestartWith(West, oldWest)
				c.Run(30 * time.Second)
			}
			c.Sever()
			for _, n := range c.Nodes[West] {
				c.Witness.Send(n.Peer, machine.TopicParcel, slices.Clone(parcel))
			}
			c.Run(time.Second)
			write := Put(tenant, "a", "1", "")
			if c.Do(West, write.CloneVT()).GetCommit() != nil && c.Do(East, write).GetCommit() != nil {
				t.Fatal("both regions write the tenant")
			}
			Equal(c, "the owner in East", c.Tenant(East, tenant).GetOwner(), East)
		})
	}
}

// East loses power after the move, so West draws another inbox key. The two meet, and a second cut begins before the move has crossed.
func TestAMoveThatACutCaughtOutlivesARestartAndANewLeader(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	entries := func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror }
	c.DropFrom(East, entries)
	c.Begin(East, Move(West, "acme"))
	c.Eventually("East gives acme up", func() bool { return c.Tenant(East, "acme").GetOwner() == West })
	c.RestartWith(East, c.Disks(East))
	c.DropFrom(East, entries)
	c.Run(20 * time.Second)
	c.Sever()
	leader, _ := c.LeaderOf(East, "acme")
	leader.Kill()
	c.Run(time.Minute)
	if c.Do(West, Put("acme", "a", "1", "")).GetCommit() == nil {
		t.Error("a minute into the second cut, the tenant has no writer")
	}
}

// cutAsTheSenderIsConfirmed has West draw an inbox key for East's new run. The cut begins before East has heard it.
func cutAsTheSenderIsConfirmed(t *testing.T) *Cluster {
	c := NewCluster(t, ManualFailover, WithOneLog)
	c.Create("acme", East)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.Begin(East, Move(West, "acme"))
	c.Eventually("East gives acme up", func() bool { return c.Tenant(East, "acme").GetOwner() == West })
	leader, _ := c.LeaderOf(West, "acme")
	inboxKey := func() (key uint64) {
		for s := range leader.Core.Replicas {
			key = s.ShardState().InboxKey
		}
		return key
	}
	before := inboxKey()
	c.StopFor(0, c.Crash, East)
	c.RunUntil(time.Minute, func() bool { return inboxKey() != before })
	c.Sever()
	return c
}

// East may be on copies of its disks, beside the run that the key is for.
func TestNoHistoryUsesAnInboxKeyThatWasDrawnForAnother(t *testing.T) {
	c := cutAsTheSenderIsConfirmed(t)
	c.RestartWith(East, c.Disks(East))
	c.Run(10 * time.Second)
	c.Must(East, Vouch("region"))
	c.Run(40 * time.Second)
	Equal(c, "the owner in West", c.Tenant(West, "acme").Owner, East)
	Equal(c, "the tenants in transit", c.Status(East).TenantsInTransit, 1)
}

func TestAMoveOutlivesACutThatCatchesItsSendersConfirmation(t *testing.T) {
	c := cutAsTheSenderIsConfirmed(t)
	c.Run(time.Minute)
	if c.Do(West, Put("acme", "a", "1", "")).GetCommit() == nil {
		t.Error("a minute into the cut, the tenant has no writer")
	}
}

// West loses power in the cut, and is vouched for. It has listed a loss that East has not heard of, and has a new seal.
func TestAMoveThatACutCaughtOutlivesAPowerLossOfItsReceiver(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.Begin(East, Move(West, "acme"))
	c.Eventually("East gives acme up", func() bool { return c.Tenant(East, "acme").GetOwner() == West })
	c.Sever()
	c.RestartWith(West, c.Disks(West))
	c.Run(10 * time.Second)
	c.Must(West, Vouch("region"))
	c.Run(time.Minute)
	if c.Do(West, Put("acme", "a", "1", "")).GetCommit() == nil {
		t.Error("a minute after the vouch, the tenant has no writer")
	}
}

// East's shard loses a move whose parcel the witness holds. Something then befalls West's shard, with entries crossing the link or not,
// and the parcel is delivered in a second cut.
func TestAHeldParcelMakesNoSecondWriterWhateverBefallsTheReceiver(t *testing.T) {
	type fault func(c *Cluster, machines []*Node, putBack func())
	restart := func(stop func(*Node), disk func(*Node) *memfs.FS) fault {
		return func(c *Cluster, machines []*Node, _ func()) {
			for _, n := range machines {
				stop(n)
			}
			for _, n := range machines {
				c.StartNode(West, n, disk(n))
			}
		}
	}
	same, empty := func(n *Node) *memfs.FS { return n.Disk }, func(*Node) *memfs.FS { return memfs.NewCrashable() }
	for name, befall := range map[string]fault{
		"its processes restart": restart((*Node).Crash, same),
		"it loses power":        restart((*Node).Kill, same),
		"it loses its disks":    restart((*Node).Kill, empty),
		"it is on old disks":    func(_ *Cluster, _ []*Node, putBack func()) { putBack() },
		"it is re-seeded, and then on old disks": func(c *Cluster, machines []*Node, putBack func()) {
			restart((*Node).Kill, empty)(c, machines, nil)
			c.Run(20 * time.Second)
			putBack()
		},
		"it takes over, and is then on old disks": func(c *Cluster, _ []*Node, putBack func()) {
			c.Do(West, Failover(East))
			c.Run(20 * time.Second)
			putBack()
		},
	} {
		for _, crossing := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", entries cross: ", crossing), func(t *testing.T) {
				c := NewClusterOf(t, 6, ManualFailover, func(config *core.Config) { config.Shards = 4 })
				tenant, senders := c.TenantApartFromTheDirectory(East)
				receivers := NodesHolding(c, West, replica.GroupID(pb.ShardOf(tenant, c.Config.Shards)))
				c.Create(tenant, East)
				putBackEast, putBackWest := c.CopyDisksOf(East, senders), c.CopyDisksOf(West, receivers)
				var (
					parcel []byte
					last   machine.Topic
				)
				c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
					if last = topic; topic == machine.TopicParcel && to.Site == machine.West && len(body) > len(parcel) {
						parcel = slices.Clone(body)
					}
				}
				c.Blocked = func(_, _ machine.Peer) bool { return last == machine.TopicMirror }
				c.Must(East, Put(tenant, "a", Noise(0, 1<<10), ""))
				c.Begin(East, Move(West, tenant))
				c.Eventually("East gives the tenant up", func() bool { return c.Tenant(East, tenant).GetOwner() == West })
				c.Sever()
				cut := c.Blocked
				c.Blocked = func(from, to machine.Peer) bool {
					return cut(from, to) || last == machine.TopicParcel && to.Site == machine.West
				}
				c.Eventually("a parcel is sent", func() bool { return len(parcel) > 500 })

				putBackEast()
				c.Blocked = func(from, _ machine.Peer) bool {
					return last == machine.TopicMirror && !crossing || last == machine.TopicCall && from.Site == machine.East
				}
				c.Run(30 * time.Second)
				befall(c, receivers, putBackWest)
				c.Run(30 * time.Second)
				c.Sever()
				for _, n := range receivers {
					c.Witness.Send(n.Peer, machine.TopicParcel, slices.Clone(parcel))
				}
				c.Run(time.Second)
				write := Put(tenant, "a", "1", "")
				if c.Do(West, write.CloneVT()).GetCommit() != nil && c.Do(East, write).GetCommit() != nil {
					t.Fatal("both regions write the tenant")
				}
			})
		}
	}
}

// West's shard returns on disks from the moment when it formed. They have its keys, and list no loss, since they had nothing to lose.
// None of East's entries has ever crossed, so East's shard can lose its disks and begin again without a re-seed.
// It then lacks West's first entry, and for that reason alone West draws another inbox key.
func TestAParcelIsRefusedByDisksFromWhenTheShardFormed(t *testing.T) {
	StartBeforeUpgrade(t)
	c := NewClusterOf(t, 6, ManualFailover, func(config *core.Config) { config.Shards = 4 })
	c.Attend()
	const id = 2 // it has no machine in common with the directory, and East creates its tenants
	tenant := "a"
	for pb.ShardOf(tenant, c.Config.Shards) != id {
		tenant += "a"
	}
	senders, receivers := NodesHolding(c, East, id), NodesHolding(c, West, id)
	var (
		parcel []byte
		last   machine.Topic
		held   bool
	)
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if last, held = topic, topic == machine.TopicParcel && to.Site == machine.West && len(body) > 500; held {
			parcel = slices.Clone(body)
		}
	}
	empty := func(region pb.Region, machines []*Node) {
		for _, n := range machines {
			n.Kill()
			c.StartNode(region, n, memfs.NewCrashable())
		}
	}
	begin := func() {
		c.Run(30 * time.Second)
		c.Must(East, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: tenant, Home: East}}})
		c.Must(East, Put(tenant, "a", Noise(0, 1<<10), ""))
	}

	c.Blocked = func(from, _ machine.Peer) bool { return last == machine.TopicMirror && from.Site == machine.East }
	empty(East, senders)
	empty(West, receivers)
	c.RunUntil(time.Minute, func() (formed bool) {
		receivers[0].Core.Replicas(func(s *shard.Shard) bool {
			formed = formed || s.ID == id && s.ShardState().GetInboxKey() != 0
			return true
		})
		return formed
	})
	putBackWest := c.CopyDisksOf(West, receivers)
	begin()
	c.Begin(East, Move(West, tenant))
	c.Eventually("East gives the tenant up", func() bool { return c.Tenant(East, tenant).GetOwner() == West })
	c.Sever()
	cut := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || held }
	c.Eventually("a parcel is sent", func() bool { return parcel != nil })

	empty(East, senders)
	c.Blocked = func(_, _ machine.Peer) bool { return last == machine.TopicMirror }
	begin()
	putBackWest()
	c.Run(30 * time.Second)
	c.Sever()
	for _, n := range receivers {
		c.Witness.Send(n.Peer, machine.TopicParcel, slices.Clone(parcel))
	}
	c.Run(time.Second)
	write := Put(tenant, "a", "1", "")
	if c.Do(West, write.CloneVT()).GetCommit() != nil && c.Do(East, write).GetCommit() != nil {
		t.Fatal("both regions write the tenant")
	}
}
