package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// shardApart is a cluster with a written tenant, whose shard shares no machine with either directory.
type shardApart struct {
	*cluster
	name     string
	shard    uint32
	epoch    uint64
	machines map[pb.Region][]*node
}

func newShardApart(t *testing.T, configure ...func(*core.Config)) shardApart {
	return newShardApartAmong(t, 6, configure...)
}

func newShardApartAmong(t *testing.T, nodes int, configure ...func(*core.Config)) shardApart {
	c := newClusterOf(t, nodes, configure...)
	c.attend()
	return withAShardApart(c)
}

func withAShardApart(whole *cluster) shardApart {
	c := shardApart{cluster: whole, machines: map[pb.Region][]*node{}}
	c.name = tenantApartFrom(c.cluster, east, nodesHolding(c.cluster, east, replica.DirectoryGroup))
	c.shard = pb.ShardOf(c.name, c.config.Shards)
	for _, region := range []pb.Region{east, west} {
		c.machines[region] = nodesHolding(c.cluster, region, replica.GroupID(c.shard))
	}
	c.create(c.name, east)
	c.epoch = c.epochOfAWrite(east, c.name)
	c.converge()
	return c
}

func (c shardApart) loseDisks(regions ...pb.Region) {
	for _, region := range regions {
		for _, n := range c.machines[region] {
			n.kill()
		}
	}
	for _, region := range regions {
		for _, n := range c.machines[region] {
			c.startNode(region, n, memfs.NewCrashable())
		}
	}
}

func (c shardApart) wantListed(region pb.Region, logs ...pb.Region) {
	c.Helper()
	for _, origin := range logs {
		whole := func(l *pb.Loss) bool { return l.Window.Log == pb.LogName(origin, c.shard) && l.Window.AfterOffset == 0 }
		if losses := c.losses(region); !slices.ContainsFunc(losses, whole) {
			c.Fatalf("%s is silent about the log of %s: %v", region.Name(), origin.Name(), losses)
		}
	}
}

func (c shardApart) wantListedAndRaised() {
	c.Helper()
	c.converge()
	c.wantListed(east, east, west)
	c.wantListed(west, east, west)
	c.eventually("the tenant is created again", func() bool { return c.do(east, creation(c.name, east)).GetError() == nil })
	if epoch := c.epochOfAWrite(east, c.name); epoch <= c.epoch {
		c.Fatalf("the tenant had epoch %d, and now has %d", c.epoch, epoch)
	}
}

func TestAShardThatLosesItsDisksInBothRegionsListsALoss(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(c shardApart){
		"and nothing else": func(c shardApart) { c.loseDisks(east, west) },
		"twice": func(c shardApart) {
			c.loseDisks(east, west)
			c.converge()
			c.must(east, clearLosses(c.losses(east)...))
			c.converge()
			c.loseDisks(east, west)
			c.converge()
			equal(c.cluster, "that there is an alarm", c.hasAlarm(east, "may have been lost"), true)
		},
		"after a takeover that is over": func(c shardApart) {
			c.must(east, failover(west))
			c.Run(10 * time.Second)
			c.converge()
			c.loseDisks(east, west)
		},
		"in a power loss of both regions": func(c shardApart) {
			c.kill(east)
			c.kill(west)
			c.loseDisks(east, west)
			c.Run(5 * time.Second)
			c.startTheDead()
		},
		"with East's directory": func(c shardApart) {
			c.loseDisks(west)
			c.restartWith(east, nil)
		},
		"with West's directory": func(c shardApart) {
			c.loseDisks(east)
			c.restartWith(west, nil)
		},
		"in turn": func(c shardApart) {
			c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
			c.restartWith(east, nil)
			c.Run(10 * time.Second)
			c.loseDisks(west)
			c.heal()
		},
		"in turn, each with its directory": func(c shardApart) {
			c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
			c.restartWith(east, nil)
			c.Run(20 * time.Second)
			c.restartWith(west, nil)
			c.heal()
		},
		"and its nodes hear the directories late": func(c shardApart) {
			c.dropShares()
			c.loseDisks(east, west)
			c.Run(5 * time.Second)
			c.heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newShardApart(t)
			lose(c)
			c.wantListedAndRaised()
		})
	}
}

// Only machines that have neither the shard nor a directory keep their disks. They have a cluster map, or only another shard's replicas.
func TestAShardThatLosesItsDisksWithBothDirectoriesListsALoss(t *testing.T) {
	for _, mapIsLost := range []bool{false, true} {
		t.Run(fmt.Sprint("the cluster map is lost: ", mapIsLost), func(t *testing.T) {
			c := newShardApartAmong(t, 9, func(config *core.Config) { config.Shards = 3 })
			for _, region := range []pb.Region{east, west} {
				c.machines[region] = append(c.machines[region], nodesHolding(c.cluster, region, replica.DirectoryGroup)...)
				for _, n := range without(c.nodes[region], c.machines[region]) {
					if mapIsLost {
						n.kill()
						n.disk = n.synced()
						equal(c.cluster, "the error", n.disk.Remove("data/charts"), nil)
					}
				}
			}
			c.loseDisks(east, west)
			c.startTheDead()
			c.wantListedAndRaised()
		})
	}
}

// The cluster starts from nothing. The shard's machines have a share of the lease before they meet their peers, and their word that it serves reaches no directory.
// They acknowledge nothing until it does, and lose their disks just after their first write.
func TestAShardThatLosesItsDisksJustAfterItsFirstStartListsALoss(t *testing.T) {
	c := newShardApart(t)
	c.kill(east)
	c.kill(west)
	c.bootWitnessAgain()
	serves := func(claim *leasepb.Claim) bool { return claim.Shard == c.shard && claim.Served }
	var mayMeet, dropped bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, message []byte) {
		var e leasepb.Envelope
		hello := topic == machine.TopicMirror || topic == machine.TopicMirrorBeat
		dropped = hello && !mayMeet || topic == machine.TopicLease && e.UnmarshalVT(message) == nil && slices.ContainsFunc(e.GetShareAsk().GetGrants().GetClaims(), serves)
	}
	c.Blocked = func(from, _ machine.Peer) bool {
		return dropped && isAt(slices.Concat(c.machines[east], c.machines[west]), from)
	}
	c.restartWith(east, nil)
	c.restartWith(west, nil)
	c.initializeSoon()
	c.Run(20 * time.Second)
	mayMeet = true
	created := func() bool { return c.do(east, creation(c.name, east)).GetError() == nil }
	for end := c.Now() + 20*time.Second; c.Now() < end; c.Run(100 * time.Millisecond) {
		equal(c.cluster, "that a write is acknowledged before the directory has the word", created(), false)
	}
	c.heal()
	c.eventually("the tenant is created", created)
	c.epoch = c.epochOfAWrite(east, c.name)
	c.loseDisks(east, west)
	c.wantListedAndRaised()
}

func (c shardApart) startTheDead() {
	for _, region := range []pb.Region{east, west} {
		for _, n := range c.nodes[region] {
			if n.machine.Dead() {
				c.startNode(region, n, n.disk)
			}
		}
	}
}

// dropShares keeps the shard's machines from hearing of the lease, until a heal.
func (c shardApart) dropShares() {
	var share bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		share = topic == machine.TopicLease
	}
	c.Blocked = func(_, to machine.Peer) bool {
		return share && isAt(slices.Concat(c.machines[east], c.machines[west]), to)
	}
}

func TestAnEmptyShardThatIsVouchedForListsALoss(t *testing.T) {
	c := newShardApart(t)
	c.cut()
	c.loseDisks(east)
	c.Run(10 * time.Second)
	c.must(east, vouch("region"))
	c.Run(5 * time.Second)
	c.wantListed(east, east, west)
}

// The whole cluster starts again from nothing, but one shard's leaders meet long after the other shard has served.
func TestASlowFirstStartListsNoLoss(t *testing.T) {
	for _, late := range []pb.Region{east, west} {
		t.Run(late.Name(), func(t *testing.T) {
			c := newShardApart(t)
			c.kill(east)
			c.kill(west)
			c.bootWitnessAgain()
			var hello bool
			c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
				hello = topic == machine.TopicMirror || topic == machine.TopicMirrorBeat
			}
			c.Blocked = func(_, to machine.Peer) bool { return hello && isAt(c.machines[late], to) }
			c.restartWith(east, nil)
			c.restartWith(west, nil)
			c.initializeSoon()
			c.Run(30 * time.Second)
			for _, n := range c.machines[late] {
				n.kill()
			}
			c.startTheDead()
			c.Run(10 * time.Second)
			c.heal()
			c.create(c.name, east)
			equal(c.cluster, "the number of losses", len(c.losses(east))+len(c.losses(west)), 0)
			equal(c.cluster, "the epoch", c.epochOfAWrite(east, c.name), 1)
		})
	}
}

func TestAnEmptyShardWhosePeerIsDeadNamesACureThatWorks(t *testing.T) {
	t.Parallel()
	const cure = "start west's nodes, on empty disks if their own are gone for good"
	wait := func(c shardApart) {
		c.kill(west)
		c.must(east, confirmDown(west))
		c.Run(15 * time.Second)
		c.epoch = c.epochOfAWrite(east, c.name)
		c.loseDisks(east)
		c.Run(15 * time.Second)
		equal(c.cluster, "that the status names the cure", c.hasAlarm(east, cure), true)
		c.must(east, confirmDown(west))
		c.must(east, vouch("disks"))
		c.Run(15 * time.Second)
		equal(c.cluster, "that it still does", c.hasAlarm(east, cure), true)
	}
	for name, sites := range map[string]func(*core.Config){"a witness": func(*core.Config) {}, "two sites": twoSites} {
		t.Run(name+", empty disks", func(t *testing.T) {
			c := newShardApart(t, sites)
			wait(c)
			c.restartWith(west, nil)
			c.wantListedAndRaised()
		})
		t.Run(name+", its own disks", func(t *testing.T) {
			c := newShardApart(t, sites)
			wait(c)
			c.start(west)
			c.converge()
			equal(c.cluster, "that the tenant is back", c.tenant(east, c.name) != nil, true)
		})
	}
}

// An epoch bump follows the first loss, and the other region writes under it before it loses the shard too.
func TestAShardThatLosesItsDisksInTurnPassesTheEpochsOfTheTimeBetween(t *testing.T) {
	t.Parallel()
	wipe := func(c shardApart, first pb.Region) { c.restartWith(first, nil) }
	reboot := func(c shardApart, first pb.Region) {
		c.loseDisks(first)
		c.Run(2 * time.Second)
		for _, n := range nodesHolding(c.cluster, first, replica.DirectoryGroup) {
			n.kill()
		}
		c.startTheDead()
	}
	for name, story := range map[string]struct {
		lose    func(shardApart, pb.Region)
		dropped []machine.Topic
	}{
		"the directory is lost too": {wipe, []machine.Topic{machine.TopicSeed}},
		"the directory reboots":     {reboot, []machine.Topic{machine.TopicSeed}},
		"the shards never met":      {wipe, []machine.Topic{machine.TopicMirror, machine.TopicMirrorBeat}},
	} {
		for _, first := range []pb.Region{east, west} {
			for _, home := range []pb.Region{east, west} {
				t.Run(name+"/"+first.Name()+" first/created in "+home.Name(), func(t *testing.T) {
					c, second := newShardApart(t, twoSites), first.Other()
					if c.moveThereAndBack(c.name); second == west {
						c.must(east, move(west, c.name))
						c.awaitOwner(c.name, west)
						c.converge()
					}
					c.dropFrom(second, func(topic machine.Topic, _ []byte) bool { return slices.Contains(story.dropped, topic) })
					story.lose(c, first)
					c.Run(20 * time.Second)
					between := c.epochOfAWrite(second, c.name)
					c.loseDisks(second)
					c.heal()
					c.eventually("the tenant is created again", func() bool { return c.do(home, creation(c.name, home)).GetError() == nil })
					if epoch := c.epochOfAWrite(home, c.name); epoch <= between {
						c.Fatalf("the tenant had epoch %d, and now has %d", between, epoch)
					}
					c.converge()
					c.wantListed(first, east, west)
				})
			}
		}
	}
}

// copyDisks returns a function that restarts a region's machines of the shard on their disks as they are now.
func (c shardApart) copyDisks(region pb.Region) (putBack func()) {
	var disks []*memfs.FS
	for _, n := range c.machines[region] {
		disks = append(disks, n.synced())
	}
	return func() {
		for _, n := range c.machines[region] {
			n.kill()
		}
		for i, n := range c.machines[region] {
			c.startNode(region, n, disks[i])
		}
	}
}

// East's shard returns on old disks. West's writes on, and loses its own before East has had its records.
func TestAShardOnOldDisksThatLosesItsPeerPassesTheEpochsOfTheTimeBetween(t *testing.T) {
	t.Parallel()
	for name, dropped := range map[string][]machine.Topic{
		"during the re-seed": {machine.TopicSeed},
		"before they met":    {machine.TopicMirror, machine.TopicMirrorBeat},
	} {
		for _, bump := range []bool{false, true} {
			for _, westDisks := range []string{"empty", "older", "as old", "newer"} {
				t.Run(fmt.Sprintf("%s/a bump in between: %t/West's are %s", name, bump, westDisks), func(t *testing.T) {
					c := newShardApart(t, twoSites)
					loseWest := map[string]func(){"empty": func() { c.loseDisks(west) }, "older": c.copyDisks(west)}
					c.moveThereAndBack(c.name)
					loseEast := c.copyDisks(east)
					loseWest["as old"] = c.copyDisks(west)
					c.moveThereAndBack(c.name)
					loseWest["newer"] = c.copyDisks(west)
					c.must(east, move(west, c.name))
					c.awaitOwner(c.name, west)
					c.converge()

					c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return slices.Contains(dropped, topic) })
					loseEast()
					if c.Run(2 * time.Second); bump {
						for _, n := range nodesHolding(c.cluster, east, replica.DirectoryGroup) {
							n.kill()
						}
						c.startTheDead()
					}
					c.Run(20 * time.Second)
					between := c.epochOfAWrite(west, c.name)
					loseWest[westDisks]()
					c.heal()
					if epoch := c.epochOfAWrite(east, c.name); epoch <= between {
						c.Fatalf("the tenant had epoch %d, and now has %d", between, epoch)
					}
					c.converge()
				})
			}
		}
	}
}

// dieBeforeTheEpochBump has two shards that have both forgotten go on by an operator's word, while the directories can agree nothing.
func (c shardApart) dieBeforeTheEpochBump(region pb.Region) {
	before := c.nodes[east][0].core.Vitals().Standing.EpochBumps
	c.eventually("the shards wait for a word", func() bool {
		return c.waitsFor(east, pb.WaitBothForgot) || c.waitsFor(west, pb.WaitBothForgot)
	})
	c.Run(5 * time.Second)
	c.dropFrom(region, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
	c.must(east, vouch("recovery"))
	c.must(west, vouch("recovery"))
	c.Run(5 * time.Second)
	for _, n := range c.everyNode() {
		equal(c.cluster, "the epoch bumps before the region dies", n.core.Vitals().Standing.EpochBumps, before)
	}
	c.kill(region)
	c.heal()
}

// The shard is empty or old in both regions, and a region dies before the epoch bump is agreed.
func TestATakeoverInPlaceOfAnEpochBumpPassesTheMovesThatBothShardsForgot(t *testing.T) {
	t.Parallel()
	for _, disks := range []string{"empty", "old", "old in East, empty in West"} {
		for _, survivor := range []pb.Region{east, west} {
			t.Run(disks+"/"+survivor.Name()+" survives", func(t *testing.T) {
				c := newShardApart(t)
				oldEast, oldWest := c.copyDisks(east), c.copyDisks(west)
				c.moveThereAndBack(c.name)
				before := c.epochOfAWrite(east, c.name)
				switch disks {
				case "empty":
					c.loseDisks(east, west)
				case "old":
					oldEast()
					oldWest()
				default:
					oldEast()
					c.loseDisks(west)
				}
				c.dieBeforeTheEpochBump(survivor.Other())
				if disks == "old in East, empty in West" && survivor == west {
					c.Run(20 * time.Second)
					c.must(west, confirmDown(east)) // West's re-seed ended only after its region's takeover, which so cannot stand in for the bump
				}
				if disks == "empty" {
					c.eventually("the tenant is created again", func() bool { return c.do(survivor, creation(c.name, survivor)).GetError() == nil })
				}
				if epoch := c.epochOfAWrite(survivor, c.name); epoch <= before {
					c.Fatalf("the tenant had epoch %d, and now has %d", before, epoch)
				}
				c.start(survivor.Other())
				c.converge()
			})
		}
	}
}

// Both shards return on disks from while West's takeover was open, and a region dies before the epoch bump is agreed.
func TestATakeoverPassesTheMovesThatFollowedAnOpenTakeoverOnOldDisks(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"a rejoin", "a re-seed"} {
		for _, survivor := range []pb.Region{east, west} {
			t.Run(way+"/"+survivor.Name()+" survives", func(t *testing.T) {
				c := newShardApart(t)
				oldEast := c.copyDisks(east)
				var oldWest func()
				if way == "a rejoin" {
					c.kill(east)
					c.epochOfAWrite(west, c.name)
					oldWest = c.copyDisks(west)
					c.start(east)
				} else {
					c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
					c.loseDisks(east)
					c.epochOfAWrite(west, c.name)
					oldWest = c.copyDisks(west)
					c.heal()
				}
				c.converge()
				c.must(west, move(east, c.name))
				c.awaitOwner(c.name, east)
				c.moveThereAndBack(c.name)
				c.moveThereAndBack(c.name)
				before := c.epochOfAWrite(east, c.name)
				c.converge()

				oldEast()
				oldWest()
				c.dieBeforeTheEpochBump(survivor.Other())
				if epoch := c.epochOfAWrite(survivor, c.name); epoch <= before {
					c.Fatalf("the tenant had epoch %d, and now has %d", before, epoch)
				}
				c.start(survivor.Other())
				c.converge()
			})
		}
	}
}

// The shards return in turn on disks from while West's takeover was open. East's writes under an epoch bump in between, and no region dies.
func TestShardsThatReturnInTurnToAnOpenTakeoverPassTheEpochsOfTheTimeBetween(t *testing.T) {
	returnInTurnOnOldDisks(t, true)
}

func TestShardsThatReturnInTurnToAClosedTakeoverPassTheEpochsOfTheTimeBetween(t *testing.T) {
	returnInTurnOnOldDisks(t, false)
}

func returnInTurnOnOldDisks(t *testing.T, takeoverOpen bool) {
	c := newShardApart(t)
	c.kill(east)
	c.epochOfAWrite(west, c.name)
	oldEast, oldWest := c.copyDisks(east), c.copyDisks(west)
	c.start(east)
	if c.converge(); !takeoverOpen {
		oldEast, oldWest = c.copyDisks(east), c.copyDisks(west)
	}
	c.must(west, move(east, c.name))
	c.awaitOwner(c.name, east)
	c.moveThereAndBack(c.name)
	unraised := c.epochOfAWrite(east, c.name)
	c.converge()

	var mirrored bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		mirrored = topic == machine.TopicMirror || topic == machine.TopicMirrorBeat
	}
	c.Blocked = func(_, _ machine.Peer) bool { return mirrored }
	c.Run(time.Second) // for what is in flight
	oldWest()
	c.Run(2 * time.Second)
	for _, n := range nodesHolding(c.cluster, west, replica.DirectoryGroup) {
		n.kill()
	}
	c.startTheDead()
	c.Run(20 * time.Second)
	between := c.epochOfAWrite(east, c.name)
	equal(c.cluster, "that East wrote under an epoch bump", between > unraised, true)

	oldEast()
	c.heal()
	c.converge()
	if epoch := c.epochOfAWrite(east, c.name); epoch <= between {
		c.Fatalf("the tenant had epoch %d, and now has %d", between, epoch)
	}
}
