package olddisks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestAShardThatLosesItsDisksInBothRegionsListsALoss(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(c ShardApart){
		"and nothing else": func(c ShardApart) { c.LoseDisks(East, West) },
		"twice": func(c ShardApart) {
			c.LoseDisks(East, West)
			c.Converge()
			c.Must(East, ClearLosses(c.Losses(East)...))
			c.Converge()
			c.LoseDisks(East, West)
			c.Converge()
			Equal(c.Cluster, "that there is an alarm", c.HasAlarm(East, "may have been lost"), true)
		},
		"after a takeover that is over": func(c ShardApart) {
			c.Must(East, Failover(West))
			c.Run(10 * time.Second)
			c.Converge()
			c.LoseDisks(East, West)
		},
		"in a power loss of both regions": func(c ShardApart) {
			c.Kill(East)
			c.Kill(West)
			c.LoseDisks(East, West)
			c.Run(5 * time.Second)
			c.StartTheDead()
		},
		"with East's directory": func(c ShardApart) {
			c.LoseDisks(West)
			c.RestartWith(East, nil)
		},
		"with West's directory": func(c ShardApart) {
			c.LoseDisks(East)
			c.RestartWith(West, nil)
		},
		"in turn": func(c ShardApart) {
			c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
			c.RestartWith(East, nil)
			c.Run(10 * time.Second)
			c.LoseDisks(West)
			c.Heal()
		},
		"in turn, each with its directory": func(c ShardApart) {
			c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
			c.RestartWith(East, nil)
			c.Run(20 * time.Second)
			c.RestartWith(West, nil)
			c.Heal()
		},
		"and its nodes hear the directories late": func(c ShardApart) {
			c.DropShares()
			c.LoseDisks(East, West)
			c.Run(5 * time.Second)
			c.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewShardApart(t)
			lose(c)
			c.WantListedAndRaised()
		})
	}
}

// Only machines that have neither the shard nor a directory keep their disks. They have a cluster map, or only another shard's replicas.
func TestAShardThatLosesItsDisksWithBothDirectoriesListsALoss(t *testing.T) {
	for _, mapIsLost := range []bool{false, true} {
		t.Run(fmt.Sprint("the cluster map is lost: ", mapIsLost), func(t *testing.T) {
			c := NewShardApartAmong(t, 9, func(config *core.Config) { config.Shards = 3 })
			for _, region := range []pb.Region{East, West} {
				c.Machines[region] = append(c.Machines[region], NodesHolding(c.Cluster, region, replica.DirectoryGroup)...)
				for _, n := range Without(c.Nodes[region], c.Machines[region]) {
					if mapIsLost {
						n.Kill()
						n.Disk = n.Synced()
						Equal(c.Cluster, "the error", n.Disk.Remove("data/charts"), nil)
					}
				}
			}
			c.LoseDisks(East, West)
			c.StartTheDead()
			c.WantListedAndRaised()
		})
	}
}

// The cluster starts from nothing. The shard's machines have a share of the lease before they meet their peers, and their word that it serves reaches no directory.
// They acknowledge nothing until it does, and lose their disks just after their first write.
func TestAShardThatLosesItsDisksJustAfterItsFirstStartListsALoss(t *testing.T) {
	c := NewShardApart(t)
	c.Kill(East)
	c.Kill(West)
	c.BootWitnessAgain()
	serves := func(claim *leasepb.Claim) bool { return claim.Shard == c.Shard && claim.Served }
	var mayMeet, dropped bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, message []byte) {
		var e leasepb.Envelope
		hello := topic == machine.TopicMirror || topic == machine.TopicMirrorBeat
		dropped = hello && !mayMeet || topic == machine.TopicLease && e.UnmarshalVT(message) == nil && slices.ContainsFunc(e.GetShareAsk().GetGrants().GetClaims(), serves)
	}
	c.Blocked = func(from, _ machine.Peer) bool {
		return dropped && IsAt(slices.Concat(c.Machines[East], c.Machines[West]), from)
	}
	c.RestartWith(East, nil)
	c.RestartWith(West, nil)
	c.InitializeSoon()
	c.Run(20 * time.Second)
	mayMeet = true
	created := func() bool { return c.Do(East, Creation(c.TenantName, East)).GetError() == nil }
	for end := c.Now() + 20*time.Second; c.Now() < end; c.Run(100 * time.Millisecond) {
		Equal(c.Cluster, "that a write is acknowledged before the directory has the word", created(), false)
	}
	c.Heal()
	c.Eventually("the tenant is created", created)
	c.Epoch = c.EpochOfAWrite(East, c.TenantName)
	c.LoseDisks(East, West)
	c.WantListedAndRaised()
}

func TestAnEmptyShardThatIsVouchedForListsALoss(t *testing.T) {
	c := NewShardApart(t)
	c.Cut()
	c.LoseDisks(East)
	c.Run(10 * time.Second)
	c.Must(East, Vouch("region"))
	c.Run(5 * time.Second)
	c.WantListed(East, East, West)
}

// The whole cluster starts again from nothing, but one shard's leaders meet long after the other shard has served.
func TestASlowFirstStartListsNoLoss(t *testing.T) {
	for _, late := range []pb.Region{East, West} {
		t.Run(late.Name(), func(t *testing.T) {
			c := NewShardApart(t)
			c.Kill(East)
			c.Kill(West)
			c.BootWitnessAgain()
			var hello bool
			c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
				hello = topic == machine.TopicMirror || topic == machine.TopicMirrorBeat
			}
			c.Blocked = func(_, to machine.Peer) bool { return hello && IsAt(c.Machines[late], to) }
			c.RestartWith(East, nil)
			c.RestartWith(West, nil)
			c.InitializeSoon()
			c.Run(30 * time.Second)
			for _, n := range c.Machines[late] {
				n.Kill()
			}
			c.StartTheDead()
			c.Run(10 * time.Second)
			c.Heal()
			c.Create(c.TenantName, East)
			Equal(c.Cluster, "the number of losses", len(c.Losses(East))+len(c.Losses(West)), 0)
			Equal(c.Cluster, "the epoch", c.EpochOfAWrite(East, c.TenantName), 1)
		})
	}
}

func TestAnEmptyShardWhosePeerIsDeadNamesACureThatWorks(t *testing.T) {
	t.Parallel()
	const cure = "start west's nodes, on empty disks if their own are gone for good"
	wait := func(c ShardApart) {
		c.Kill(West)
		c.Must(East, ConfirmDown(West))
		c.Run(15 * time.Second)
		c.Epoch = c.EpochOfAWrite(East, c.TenantName)
		c.LoseDisks(East)
		c.Run(15 * time.Second)
		Equal(c.Cluster, "that the status names the cure", c.HasAlarm(East, cure), true)
		c.Must(East, ConfirmDown(West))
		c.Must(East, Vouch("disks"))
		c.Run(15 * time.Second)
		Equal(c.Cluster, "that it still does", c.HasAlarm(East, cure), true)
	}
	for name, sites := range map[string]func(*core.Config){"a witness": func(*core.Config) {}, "two sites": TwoSites} {
		t.Run(name+", empty disks", func(t *testing.T) {
			c := NewShardApart(t, sites)
			wait(c)
			c.RestartWith(West, nil)
			c.WantListedAndRaised()
		})
		t.Run(name+", its own disks", func(t *testing.T) {
			c := NewShardApart(t, sites)
			wait(c)
			c.StartRegion(West)
			c.Converge()
			Equal(c.Cluster, "that the tenant is back", c.Tenant(East, c.TenantName) != nil, true)
		})
	}
}

// An epoch bump follows the first loss, and the other region writes under it before it loses the shard too.
func TestAShardThatLosesItsDisksInTurnPassesTheEpochsOfTheTimeBetween(t *testing.T) {
	t.Parallel()
	wipe := func(c ShardApart, first pb.Region) { c.RestartWith(first, nil) }
	reboot := func(c ShardApart, first pb.Region) {
		c.LoseDisks(first)
		c.Run(2 * time.Second)
		for _, n := range NodesHolding(c.Cluster, first, replica.DirectoryGroup) {
			n.Kill()
		}
		c.StartTheDead()
	}
	for name, story := range map[string]struct {
		lose    func(ShardApart, pb.Region)
		dropped []machine.Topic
	}{
		"the directory is lost too": {wipe, []machine.Topic{machine.TopicSeed}},
		"the directory reboots":     {reboot, []machine.Topic{machine.TopicSeed}},
		"the shards never met":      {wipe, []machine.Topic{machine.TopicMirror, machine.TopicMirrorBeat}},
	} {
		for _, first := range []pb.Region{East, West} {
			for _, home := range []pb.Region{East, West} {
				t.Run(name+"/"+first.Name()+" first/created in "+home.Name(), func(t *testing.T) {
					c, second := NewShardApart(t, TwoSites), first.Other()
					if c.MoveThereAndBack(c.TenantName); second == West {
						c.Must(East, Move(West, c.TenantName))
						c.AwaitOwner(c.TenantName, West)
						c.Converge()
					}
					c.DropFrom(second, func(topic machine.Topic, _ []byte) bool { return slices.Contains(story.dropped, topic) })
					story.lose(c, first)
					c.Run(20 * time.Second)
					between := c.EpochOfAWrite(second, c.TenantName)
					c.LoseDisks(second)
					c.Heal()
					c.Eventually("the tenant is created again", func() bool { return c.Do(home, Creation(c.TenantName, home)).GetError() == nil })
					if epoch := c.EpochOfAWrite(home, c.TenantName); epoch <= between {
						c.Fatalf("the tenant had epoch %d, and now has %d", between, epoch)
					}
					c.Converge()
					c.WantListed(first, East, West)
				})
			}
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
					c := NewShardApart(t, TwoSites)
					loseWest := map[string]func(){"empty": func() { c.LoseDisks(West) }, "older": c.CopyDisks(West)}
					c.MoveThereAndBack(c.TenantName)
					loseEast := c.CopyDisks(East)
					loseWest["as old"] = c.CopyDisks(West)
					c.MoveThereAndBack(c.TenantName)
					loseWest["newer"] = c.CopyDisks(West)
					c.Must(East, Move(West, c.TenantName))
					c.AwaitOwner(c.TenantName, West)
					c.Converge()

					c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return slices.Contains(dropped, topic) })
					loseEast()
					if c.Run(2 * time.Second); bump {
						for _, n := range NodesHolding(c.Cluster, East, replica.DirectoryGroup) {
							n.Kill()
						}
						c.StartTheDead()
					}
					c.Run(20 * time.Second)
					between := c.EpochOfAWrite(West, c.TenantName)
					loseWest[westDisks]()
					c.Heal()
					if epoch := c.EpochOfAWrite(East, c.TenantName); epoch <= between {
						c.Fatalf("the tenant had epoch %d, and now has %d", between, epoch)
					}
					c.Converge()
				})
			}
		}
	}
}

// The shard is empty or old in both regions, and a region dies before the epoch bump is agreed.
func TestATakeoverInPlaceOfAnEpochBumpPassesTheMovesThatBothShardsForgot(t *testing.T) {
	t.Parallel()
	for _, disks := range []string{"empty", "old", "old in East, empty in West"} {
		for _, survivor := range []pb.Region{East, West} {
			t.Run(disks+"/"+survivor.Name()+" survives", func(t *testing.T) {
				c := NewShardApart(t)
				oldEast, oldWest := c.CopyDisks(East), c.CopyDisks(West)
				c.MoveThereAndBack(c.TenantName)
				before := c.EpochOfAWrite(East, c.TenantName)
				switch disks {
				case "empty":
					c.LoseDisks(East, West)
				case "old":
					oldEast()
					oldWest()
				default:
					oldEast()
					c.LoseDisks(West)
				}
				c.DieBeforeTheEpochBump(survivor.Other())
				if disks == "old in East, empty in West" && survivor == West {
					c.Run(20 * time.Second)
					c.Must(West, ConfirmDown(East)) // West's re-seed ended only after its region's takeover, which so cannot stand in for the bump
				}
				if disks == "empty" {
					c.Eventually("the tenant is created again", func() bool { return c.Do(survivor, Creation(c.TenantName, survivor)).GetError() == nil })
				}
				if epoch := c.EpochOfAWrite(survivor, c.TenantName); epoch <= before {
					c.Fatalf("the tenant had epoch %d, and now has %d", before, epoch)
				}
				c.StartRegion(survivor.Other())
				c.Converge()
			})
		}
	}
}

// Both shards return on disks from while West's takeover was open, and a region dies before the epoch bump is agreed.
func TestATakeoverPassesTheMovesThatFollowedAnOpenTakeoverOnOldDisks(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"a rejoin", "a re-seed"} {
		for _, survivor := range []pb.Region{East, West} {
			t.Run(way+"/"+survivor.Name()+" survives", func(t *testing.T) {
				c := NewShardApart(t)
				oldEast := c.CopyDisks(East)
				var oldWest func()
				if way == "a rejoin" {
					c.Kill(East)
					c.EpochOfAWrite(West, c.TenantName)
					oldWest = c.CopyDisks(West)
					c.StartRegion(East)
				} else {
					c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
					c.LoseDisks(East)
					c.EpochOfAWrite(West, c.TenantName)
					oldWest = c.CopyDisks(West)
					c.Heal()
				}
				c.Converge()
				c.Must(West, Move(East, c.TenantName))
				c.AwaitOwner(c.TenantName, East)
				c.MoveThereAndBack(c.TenantName)
				c.MoveThereAndBack(c.TenantName)
				before := c.EpochOfAWrite(East, c.TenantName)
				c.Converge()

				oldEast()
				oldWest()
				c.DieBeforeTheEpochBump(survivor.Other())
				if epoch := c.EpochOfAWrite(survivor, c.TenantName); epoch <= before {
					c.Fatalf("the tenant had epoch %d, and now has %d", before, epoch)
				}
				c.StartRegion(survivor.Other())
				c.Converge()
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
	c := NewShardApart(t)
	c.Kill(East)
	c.EpochOfAWrite(West, c.TenantName)
	oldEast, oldWest := c.CopyDisks(East), c.CopyDisks(West)
	c.StartRegion(East)
	if c.Converge(); !takeoverOpen {
		oldEast, oldWest = c.CopyDisks(East), c.CopyDisks(West)
	}
	c.Must(West, Move(East, c.TenantName))
	c.AwaitOwner(c.TenantName, East)
	c.MoveThereAndBack(c.TenantName)
	unraised := c.EpochOfAWrite(East, c.TenantName)
	c.Converge()

	var mirrored bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		mirrored = topic == machine.TopicMirror || topic == machine.TopicMirrorBeat
	}
	c.Blocked = func(_, _ machine.Peer) bool { return mirrored }
	c.Run(time.Second) // for what is in flight
	oldWest()
	c.Run(2 * time.Second)
	for _, n := range NodesHolding(c.Cluster, West, replica.DirectoryGroup) {
		n.Kill()
	}
	c.StartTheDead()
	c.Run(20 * time.Second)
	between := c.EpochOfAWrite(East, c.TenantName)
	Equal(c.Cluster, "that East wrote under an epoch bump", between > unraised, true)

	oldEast()
	c.Heal()
	c.Converge()
	if epoch := c.EpochOfAWrite(East, c.TenantName); epoch <= between {
		c.Fatalf("the tenant had epoch %d, and now has %d", between, epoch)
	}
}
