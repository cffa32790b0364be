package core_test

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
	"tidewell.dev/homeport/test/knownissue"
)

// cutBehind has a cut catch acme's move, and that write before it.
func cutBehind(t *testing.T, write *pb.Request, configure ...func(*core.Config)) *cluster {
	c := newCluster(t, append(configure, func(config *core.Config) { config.Shards, config.MemoryBytes = 1, 64<<20 })...)
	c.create("acme", east)
	c.create("bolt", east)
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.must(east, write)
	c.begin(east, move(west, "acme"))
	c.eventually("East gives acme up", func() bool { return c.tenant(east, "acme").GetOwner() == west })
	c.sever()
	return c
}

func TestAWitnessThatRepeatsAParcelAddsNothingToTheLog(t *testing.T) {
	c := cutBehind(t, put("acme", "a", noise(0, 20<<10), ""))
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
	c.awaitOwner("acme", west)
	replicated = 0
	for range 100 {
		c.witness.Send(receiver, machine.TopicParcel, slices.Clone(parcel))
		c.Run(10 * time.Millisecond)
	}
	if replicated > 2*len(parcel) {
		t.Fatalf("West replicated %d bytes for the repeats of a parcel of %d", replicated, len(parcel))
	}
	c.heal()
	c.converge()
}

// The way to the witness carries 4 Mbit/s, and both leases depend on it.
func TestALargeParcelIsNotRepeatedWhileItIsOnItsWay(t *testing.T) {
	c := cutBehind(t, fourMegabytes(0))
	c.narrowLink(512 << 10)
	queue, large := c.Sent, 0
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if queue(from, to, topic, body); topic == machine.TopicParcel && from.Site == machine.East && len(body) > 1<<20 {
			large++
		}
	}
	c.awaitOwner("acme", west)
	equal(c, "the times that it was sent", large, 1)
}

// The parcels are lost until East has given up the part of its log that they would carry.
func TestNoParcelSkipsALogThatWasAbandoned(t *testing.T) {
	c := cutBehind(t, put("acme", "a", "1", ""), func(config *core.Config) { config.LogRetention, config.LogBudgetBytes = 2*time.Second, 1000 })
	cut, lost, isParcel := c.Blocked, true, false
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		isParcel = topic == machine.TopicParcel
	}
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || lost && isParcel }
	c.overspend(east, "bolt")
	c.Run(20 * time.Second)
	lost = false
	c.Run(20 * time.Second)
	c.heal()
	c.converge()
	c.must(c.tenant(east, "acme").Owner, get("acme", "a", ""))
	c.must(west, get("bolt", "19", ""))
}

// The cut begins as the move is applied, and the shard then loses its leader in one region or both, or every node restarts in turn.
func TestAMoveThatACutCaughtOutlivesItsShardsLeaders(t *testing.T) {
	kill := func(c *cluster, region pb.Region) {
		leader, _ := c.leaderOf(region, "acme")
		leader.kill()
	}
	for name, fault := range map[string]func(*cluster){
		"in East": func(c *cluster) { kill(c, east) },
		"in West": func(c *cluster) { kill(c, west) },
		"in both": func(c *cluster) { kill(c, east); kill(c, west) },
		"every node restarts": func(c *cluster) {
			for i := range 3 {
				for _, region := range []pb.Region{east, west} {
					n := c.nodes[region][i]
					n.crash()
					c.startNode(region, n, n.disk)
				}
				c.Run(3 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, manualFailover, func(config *core.Config) { config.Shards = 1 })
			c.create("acme", east)
			c.restartWith(east, c.disks(east)) // West's inbox now takes only batches that carry a key
			c.converge()
			c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
			c.must(east, put("acme", "a", "1", ""))
			o := c.begin(east, move(west, "acme"))
			c.eventually("East gives acme up", func() bool { return c.tenant(east, "acme").GetOwner() == west })
			c.sever()
			fault(c)

			c.Run(30 * time.Second)
			c.must(west, put("acme", "b", "1", ""))
			c.must(west, get("acme", "a", ""))
			c.expect(pb.Code_CODE_OWNER_UNREACHABLE, east, put("acme", "b", "2", ""))
			equal(c, "the tenants in transit", c.status(east).TenantsInTransit, 0)
			c.heal()
			c.done(east, o, 1)
		})
	}
}

// The witness holds a parcel back until East has returned on disks from before the move, and has been confirmed.
func TestAParcelOfAnEarlierRunIsRefused(t *testing.T) {
	c := newCluster(t, manualFailover, func(config *core.Config) { config.Shards = 1 })
	c.create("acme", east)
	old := c.disks(east)
	c.cutAsTenantsAreGivenUp(east, "acme")
	var parcel []byte
	cut, isParcel := c.Blocked, false
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if isParcel = topic == machine.TopicParcel && to.Site == machine.West; isParcel && len(body) > len(parcel) {
			parcel = slices.Clone(body)
		}
	}
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || isParcel }
	c.eventually("a parcel is sent", func() bool { return parcel != nil })

	c.restartWith(east, old)
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.poll(east, put("acme", "a", "1", ""), func(r *pb.Response) bool { return r.GetCommit() != nil })
	for _, n := range c.nodes[west] {
		c.witness.Send(n.peer, machine.TopicParcel, slices.Clone(parcel))
	}
	c.Run(time.Second)
	equal(c, "the owner in West", c.tenant(west, "acme").Owner, east)
}

// As above, but only the shard's machines return on old disks in East, so West does not disown the parcel's founding. West may then
// return on old disks too, and so with the inbox key that the parcel carries. No entry crosses the link meanwhile, and the order does not reach the shard again.
func TestAParcelOfAMoveThatWasLostMakesNoSecondWriter(t *testing.T) {
	for name, westToo := range map[string]bool{"East's shard": false, "West too": true} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, 6, manualFailover, func(config *core.Config) { config.Shards = 4 })
			tenant, machines := c.tenantApartFromTheDirectory(east)
			c.create(tenant, east)
			putBackEast, oldWest := c.copyDisksOf(east, machines), c.disks(west)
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
				c.must(east, put(tenant, "a", "0", ""))
			}
			c.begin(east, move(west, tenant))
			c.eventually("East gives the tenant up", func() bool { return c.tenant(east, tenant).GetOwner() == west })
			c.sever()
			cut := c.Blocked
			c.Blocked = func(from, to machine.Peer) bool {
				return cut(from, to) || last == machine.TopicParcel && to.Site == machine.West
			}
			c.eventually("a parcel is sent", func() bool { return parcel != nil })

			putBackEast()
			c.Blocked = func(from, to machine.Peer) bool {
				return entries(from, to) || last == machine.TopicParcel || last == machine.TopicCall && from.Site == machine.East
			}
			c.Run(30 * time.Second)
			if westToo {
				c.restartWith(west, oldWest)
				c.Run(30 * time.Second)
			}
			c.sever()
			for _, n := range c.nodes[west] {
				c.witness.Send(n.peer, machine.TopicParcel, slices.Clone(parcel))
			}
			c.Run(time.Second)
			write := put(tenant, "a", "1", "")
			if c.do(west, write.CloneVT()).GetCommit() != nil && c.do(east, write).GetCommit() != nil {
				t.Fatal("both regions write the tenant")
			}
			equal(c, "the owner in East", c.tenant(east, tenant).GetOwner(), east)
		})
	}
}

// East loses power after the move, so West draws another inbox key. The two meet, and a second cut begins before the move has crossed.
func TestAMoveThatACutCaughtOutlivesARestartAndANewLeader(t *testing.T) {
	c := newCluster(t, manualFailover, func(config *core.Config) { config.Shards = 1 })
	c.create("acme", east)
	entries := func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror }
	c.dropFrom(east, entries)
	c.begin(east, move(west, "acme"))
	c.eventually("East gives acme up", func() bool { return c.tenant(east, "acme").GetOwner() == west })
	c.restartWith(east, c.disks(east))
	c.dropFrom(east, entries)
	c.Run(20 * time.Second)
	c.sever()
	leader, _ := c.leaderOf(east, "acme")
	leader.kill()
	c.Run(time.Minute)
	if c.do(west, put("acme", "a", "1", "")).GetCommit() == nil {
		t.Error("a minute into the second cut, the tenant has no writer")
	}
}

// West loses power in the cut, and is vouched for. It has listed a loss that East has not heard of, so it cannot open East's parcels.
func TestAMoveThatACutCaughtOutlivesAPowerLossOfItsReceiver(t *testing.T) {
	knownissue.Expect(t, 110, "the tenant has no writer")
	c := newCluster(t, manualFailover, func(config *core.Config) { config.Shards = 1 })
	c.create("acme", east)
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.begin(east, move(west, "acme"))
	c.eventually("East gives acme up", func() bool { return c.tenant(east, "acme").GetOwner() == west })
	c.sever()
	c.restartWith(west, c.disks(west))
	c.Run(10 * time.Second)
	c.must(west, vouch("region"))
	c.Run(time.Minute)
	if c.do(west, put("acme", "a", "1", "")).GetCommit() == nil {
		t.Error("a minute after the vouch, the tenant has no writer")
	}
}

// East's shard loses a move whose parcel the witness holds. Something then befalls West's shard, with entries crossing the link or not,
// and the parcel is delivered in a second cut.
func TestAHeldParcelMakesNoSecondWriterWhateverBefallsTheReceiver(t *testing.T) {
	type fault func(c *cluster, machines []*node, putBack func())
	restart := func(stop func(*node), disk func(*node) *memfs.FS) fault {
		return func(c *cluster, machines []*node, _ func()) {
			for _, n := range machines {
				stop(n)
			}
			for _, n := range machines {
				c.startNode(west, n, disk(n))
			}
		}
	}
	same, empty := func(n *node) *memfs.FS { return n.disk }, func(*node) *memfs.FS { return memfs.NewCrashable() }
	for name, befall := range map[string]fault{
		"its processes restart": restart((*node).crash, same),
		"it loses power":        restart((*node).kill, same),
		"it loses its disks":    restart((*node).kill, empty),
		"it is on old disks":    func(_ *cluster, _ []*node, putBack func()) { putBack() },
		"it is re-seeded, and then on old disks": func(c *cluster, machines []*node, putBack func()) {
			restart((*node).kill, empty)(c, machines, nil)
			c.Run(20 * time.Second)
			putBack()
		},
		"it takes over, and is then on old disks": func(c *cluster, _ []*node, putBack func()) {
			c.do(west, failover(east))
			c.Run(20 * time.Second)
			putBack()
		},
	} {
		for _, crossing := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", entries cross: ", crossing), func(t *testing.T) {
				c := newClusterOf(t, 6, manualFailover, func(config *core.Config) { config.Shards = 4 })
				tenant, senders := c.tenantApartFromTheDirectory(east)
				receivers := nodesHolding(c, west, replica.GroupID(pb.ShardOf(tenant, c.config.Shards)))
				c.create(tenant, east)
				putBackEast, putBackWest := c.copyDisksOf(east, senders), c.copyDisksOf(west, receivers)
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
				c.must(east, put(tenant, "a", noise(0, 1<<10), ""))
				c.begin(east, move(west, tenant))
				c.eventually("East gives the tenant up", func() bool { return c.tenant(east, tenant).GetOwner() == west })
				c.sever()
				cut := c.Blocked
				c.Blocked = func(from, to machine.Peer) bool {
					return cut(from, to) || last == machine.TopicParcel && to.Site == machine.West
				}
				c.eventually("a parcel is sent", func() bool { return len(parcel) > 500 })

				putBackEast()
				c.Blocked = func(from, _ machine.Peer) bool {
					return last == machine.TopicMirror && !crossing || last == machine.TopicCall && from.Site == machine.East
				}
				c.Run(30 * time.Second)
				befall(c, receivers, putBackWest)
				c.Run(30 * time.Second)
				c.sever()
				for _, n := range receivers {
					c.witness.Send(n.peer, machine.TopicParcel, slices.Clone(parcel))
				}
				c.Run(time.Second)
				write := put(tenant, "a", "1", "")
				if c.do(west, write.CloneVT()).GetCommit() != nil && c.do(east, write).GetCommit() != nil {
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
	c := newClusterOf(t, 6, manualFailover, func(config *core.Config) { config.Shards = 4 })
	c.attend()
	const id = 2 // it has no machine in common with the directory, and East creates its tenants
	tenant := "a"
	for pb.ShardOf(tenant, c.config.Shards) != id {
		tenant += "a"
	}
	senders, receivers := nodesHolding(c, east, id), nodesHolding(c, west, id)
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
	empty := func(region pb.Region, machines []*node) {
		for _, n := range machines {
			n.kill()
			c.startNode(region, n, memfs.NewCrashable())
		}
	}
	begin := func() {
		c.Run(30 * time.Second)
		c.must(east, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: tenant, Home: east}}})
		c.must(east, put(tenant, "a", noise(0, 1<<10), ""))
	}

	c.Blocked = func(from, _ machine.Peer) bool { return last == machine.TopicMirror && from.Site == machine.East }
	empty(east, senders)
	empty(west, receivers)
	c.RunUntil(time.Minute, func() (formed bool) {
		receivers[0].core.Replicas(func(s *shard.Shard) bool {
			formed = formed || s.ID == id && s.ShardState().GetInboxKey() != 0
			return true
		})
		return formed
	})
	putBackWest := c.copyDisksOf(west, receivers)
	begin()
	c.begin(east, move(west, tenant))
	c.eventually("East gives the tenant up", func() bool { return c.tenant(east, tenant).GetOwner() == west })
	c.sever()
	cut := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || held }
	c.eventually("a parcel is sent", func() bool { return parcel != nil })

	empty(east, senders)
	c.Blocked = func(_, _ machine.Peer) bool { return last == machine.TopicMirror }
	begin()
	putBackWest()
	c.Run(30 * time.Second)
	c.sever()
	for _, n := range receivers {
		c.witness.Send(n.peer, machine.TopicParcel, slices.Clone(parcel))
	}
	c.Run(time.Second)
	write := put(tenant, "a", "1", "")
	if c.do(west, write.CloneVT()).GetCommit() != nil && c.do(east, write).GetCommit() != nil {
		t.Fatal("both regions write the tenant")
	}
}
