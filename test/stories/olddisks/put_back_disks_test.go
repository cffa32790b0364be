package olddisks

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// goOnFromOldDisks has both regions lose ten writes and whatever else happens, and then share a new write. It returns a region's disks from before the loss.
func goOnFromOldDisks(c *Cluster, of pb.Region, alsoLost func(*Cluster)) (former []*memfs.FS) {
	c.Create("acme", East)
	c.Create("zenith", West)
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	for range 10 {
		c.Must(West, Put("zenith", "lost", "1", ""))
	}
	c.Converge()
	alsoLost(c)
	former = c.Disks(of)
	c.RestartWith(East, oldEast)
	c.RestartWith(West, oldWest)
	if c.FormerMachineRuns(of) {
		c.AnswerFalsely()
	}
	c.Converge()
	c.Insist(West, Put("zenith", "x", "1", ""), "")
	c.Converge()
	return former
}

// Both regions go on from old disks, and both have a new write. One region alone then gets its former disks back, which have more of West's log than West.
func TestDisksThatArePutBackUndoNoWriteThatBothRegionsHadSince(t *testing.T) {
	witnessed, nothing := func(*core.Config) {}, func(*Cluster) {}
	powerLoss := func(c *Cluster) {
		c.RestartWith(East, c.Disks(East))
		c.Converge()
	}
	takeover := func(c *Cluster) {
		c.Kill(East)
		c.AwaitOwner("acme", West)
		c.BringBack(East)
	}
	for name, story := range map[string]struct {
		configure     func(*core.Config)
		alsoLost      func(*Cluster)
		otherRestarts bool
	}{
		"the other region runs":      {witnessed, nothing, false},
		"the other region restarts":  {TwoSites, nothing, true},
		"they had an epoch bump too": {TwoSites, powerLoss, false},
		"they are in a later term":   {witnessed, takeover, false},
	} {
		for _, returning := range []pb.Region{East, West} {
			t.Run(name+"/"+returning.Name(), func(t *testing.T) {
				c := NewCluster(t, story.configure)
				c.Attend()
				c.RestartWith(returning, goOnFromOldDisks(c, returning, story.alsoLost))
				if other := returning.Other(); story.otherRestarts {
					c.RestartWith(other, c.Disks(other))
					c.ChooseFork(other)
				}
				c.WantTheLaterWriteInForce()
				Equal(c, "the lost writes in the ledger", len(c.ItemsFor("lost")), 10)
				c.EpochOfAWrite(returning, "zenith")
			})
		}
	}
}

// The former disks have trimmed the lost writes, so their records are the only copy. To swap disks may take long enough for a takeover.
func TestTrimmedDisksThatArePutBackUndoNoWriteThatBothRegionsHadSince(t *testing.T) {
	for _, returning := range []pb.Region{East, West} {
		for _, takenOver := range []bool{false, true} {
			t.Run(fmt.Sprint(returning.Name(), "/taken over: ", takenOver), func(t *testing.T) {
				c := NewCluster(t, longRetention)
				c.Attend()
				former := goOnFromOldDisks(c, returning, trimLogs)
				if c.Kill(returning); takenOver {
					c.AwaitOwner("acme", returning.Other())
					c.AwaitOwner("zenith", returning.Other())
				}
				c.RestartWith(returning, former)
				c.WantTheLaterWriteInForce()
				Equal(c, "the lost writes in the ledger", len(c.ItemsFor("lost")), 1)
			})
		}
	}
}

func longRetention(config *core.Config) { config.LogRetention = 2 * time.Minute }

func trimLogs(c *Cluster) { c.Run(3 * time.Minute) }

// The former disks are a survivor's, whose takeover is still open. They have trimmed what West wrote before that.
func TestATrimmedSurvivorThatIsPutBackUndoesNoWriteThatBothRegionsHadSince(t *testing.T) {
	c := NewCluster(t, longRetention)
	c.Attend()
	c.RestartWith(East, goOnFromOldDisks(c, East, func(c *Cluster) {
		c.Kill(West)
		c.AwaitOwner("zenith", East)
		trimLogs(c)
	}))
	c.WantTheLaterWriteInForce()
	Equal(c, "the lost writes in the ledger", len(c.ItemsFor("lost")), 1)
}

// bumpEpochs has both regions lose power.
func bumpEpochs(c *Cluster) {
	c.Kill(West)
	c.RestartWith(East, c.Disks(East))
	c.StartRegion(West)
	c.Converge()
}

// Between two sites no machine remembers the epoch bump of the lost history, so the later one counts it again.
func TestDisksThatArePutBackUndoNoLaterWriteThoughAnEpochBumpWasLostWithThem(t *testing.T) {
	for name, story := range map[string]struct{ takeover, rejoin, otherRestarts bool }{
		"the other region restarts":      {false, false, true},
		"they are in a later term":       {true, true, false},
		"they have an open takeover":     {true, false, false},
		"a later term, and both restart": {true, true, true},
	} {
		for _, returning := range []pb.Region{East, West} {
			t.Run(name+"/"+returning.Name(), func(t *testing.T) {
				c, other := NewCluster(t, TwoSites, longRetention), returning.Other()
				c.Attend()
				c.Calendar = RightCalendar
				c.RestartWith(returning, goOnFromOldDisks(c, returning, func(c *Cluster) {
					if bumpEpochs(c); story.takeover {
						c.Kill(other)
						c.Run(10 * time.Second)
						c.Must(returning, ConfirmDown(other))
						c.AwaitOwner("acme", returning)
						c.AwaitOwner("zenith", returning)
					}
					if story.rejoin {
						c.BringBack(other)
					}
					c.Kill(East)
					c.Kill(West)
				}))
				if story.otherRestarts {
					c.RestartWith(other, c.Disks(other))
					c.ChooseFork(other)
				}
				c.WantTheLaterWriteInForce()
				Equal(c, "the lost writes in the ledger", len(c.ItemsFor("lost")), 10)
			})
		}
	}
}

// putBackDisksWithMoreEpochBumps has both regions restart, so neither is known to be current. The calendars jump as the first history is lost.
func putBackDisksWithMoreEpochBumps(t *testing.T, jump time.Duration) *Cluster {
	c := NewCluster(t, TwoSites, func(config *core.Config) { config.LogRetention = time.Second })
	c.Attend()
	c.Calendar = RightCalendar
	former := goOnFromOldDisks(c, East, func(c *Cluster) {
		for range 3 {
			bumpEpochs(c)
		}
		c.Run(30 * time.Second)
		c.Kill(East)
		c.Kill(West)
		c.Calendar = c.Calendar.Add(jump)
	})
	c.Run(30 * time.Second)
	c.Kill(West)
	c.RestartWith(East, former)
	c.StartRegion(West)
	c.ChooseFork(West)
	return c
}

func TestDisksThatArePutBackUndoNoLaterWriteThoughMoreEpochBumpsWereLostWithThem(t *testing.T) {
	c := putBackDisksWithMoreEpochBumps(t, 0)
	c.WantTheLaterWriteInForce()
	Equal(c, "the lost writes in the ledger", len(c.ItemsFor("lost")), 1)
}

func TestDisksThatArePutBackUndoNoLaterWriteThoughTheCalendarsWentBack(t *testing.T) {
	putBackDisksWithMoreEpochBumps(t, -time.Hour).WantTheLaterWriteInForce()
}

func TestATrimmedWriteThatFormerDisksUndoReachesTheLedger(t *testing.T) {
	c := putBackDisksWithMoreEpochBumps(t, -time.Hour)
	c.Run(30 * time.Second)
	c.Converge()
	for _, key := range []string{"x", "lost"} {
		Equal(c, "that "+key+" is in force or in the ledger", c.Do(West, Get("zenith", key, "")).GetError() == nil || len(c.ItemsFor(key)) == 1, true)
	}
}

// The lost history has no epoch bump of its own, so the counts tell, whatever the dates.
func TestCalendarsThatWentBackDoNotFavourDisksThatHadNoEpochBumpOfTheirOwn(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Attend()
	c.Calendar = RightCalendar
	bumpEpochs(c)
	former := goOnFromOldDisks(c, East, func(c *Cluster) { c.Calendar = c.Calendar.Add(-time.Hour) })
	c.Kill(West)
	c.RestartWith(East, former)
	c.StartRegion(West)
	c.ChooseFork(West)
	c.WantTheLaterWriteInForce()
}

// putBackTrimmedDisks returns East's former disks, which have trimmed a put, a delete and a new tenant, and have the entries of a later put and delete.
func putBackTrimmedDisks(t *testing.T, meanwhile func(*Cluster)) *Cluster {
	c := NewCluster(t, longRetention, func(config *core.Config) { config.Shards = 1 })
	c.Attend()
	c.Create("acme", East)
	for _, key := range Stock {
		c.Must(East, Put("acme", key, "0", ""))
	}
	c.Converge()
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Must(East, Put("acme", "b", "", ""))
	c.OpenShop()
	trimLogs(c)
	c.Must(East, Put("acme", "c", "1", ""))
	c.Must(East, Put("acme", "d", "", ""))
	former := c.Disks(East)
	c.Kill(East)
	c.RestartWith(West, oldWest)
	c.RestartWith(East, oldEast)
	c.Converge()
	c.Insist(East, Put("acme", "x", "1", ""), "")
	c.Converge()
	meanwhile(c)
	c.RestartWith(East, former)
	return c
}

func wantTrimmedWritesFiled(c *Cluster) {
	c.Helper()
	c.Run(2 * time.Minute)
	c.Converge()
	c.WantRecord("x", "1")
	Equal(c, "the writes in the ledger", len(WholeLedger(c, West)), 5)
	for _, key := range Stock {
		c.WantRecord(key, "0")
		c.ForceOpen(key)
	}
	for i, want := range []string{"1", "", "1", "", "0"} {
		c.WantRecord(Stock[i], want)
	}
	c.WantShopBack()
}

func TestAReseedFilesThePutsDeletesAndCreationsThatItsShardHasTrimmed(t *testing.T) {
	wantTrimmedWritesFiled(putBackTrimmedDisks(t, func(*Cluster) {}))
}

// The creation has been trimmed and the write has not, so the write alone would pass for one of the name's new tenant.
func TestAReseedShowsNoWriteOfATrimmedTenantToAnotherOfItsName(t *testing.T) {
	c := NewCluster(t, longRetention)
	c.Attend()
	former := goOnFromOldDisks(c, East, func(c *Cluster) {
		c.Must(East, CreationUnder("alice", "shop", East))
		trimLogs(c)
		c.Must(East, Put("shop", "bank", `"alice"`, ""))
	})
	c.Must(West, CreationUnder("bob", "shop", East))
	c.Converge()
	bob := c.TokenOf(West, "bob", "shop")
	c.RestartWith(East, former)
	c.WantTheLaterWriteInForce()
	Equal(c, "the items that Bob sees", len(c.Must(West, bob(LedgerOfShop())).GetListStranded().Items), 0)
	c.KeptFromBob(bob)
}

func refuseUnfiled(full *bool) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if *full && op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, UnfiledFolder) {
			return syscall.ENOSPC
		}
		return nil
	}
}

func TestAReseedWaitsUntilItsShardCanSetItsTrimmedWritesAside(t *testing.T) {
	full := true
	c := putBackTrimmedDisks(t, func(c *Cluster) {
		for _, n := range c.Nodes[East] {
			n.Fault = refuseUnfiled(&full)
		}
	})
	c.Run(90 * time.Second)
	Equal(c, "that an alarm says so", c.HasAlarm(East, "cannot set aside"), true)
	full = false
	wantTrimmedWritesFiled(c)
}

func TestTheTrimmedWritesOfAReseedTakeNoRoomThatTheDiskLacks(t *testing.T) {
	const records = 30
	c := NewCluster(t, longRetention)
	c.Attend()
	former := goOnFromOldDisks(c, East, func(c *Cluster) {
		for i := range records {
			c.Must(East, Put("acme", fmt.Sprint(i), c.Noise(100_000), ""))
		}
		trimLogs(c)
	})
	setFree := func(bytes uint64) {
		for _, disk := range former {
			disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 8 << 20})
		}
	}
	setFree(3 << 19)
	c.RestartWith(East, former)
	c.Eventually("an alarm says so", func() bool { return c.HasAlarm(East, "cannot set aside") })
	setFree(1 << 30)
	c.Run(time.Minute)
	c.WantTheLaterWriteInForce()
	Equal(c, "the writes in the ledger", len(WholeLedger(c, West)), records+1)
}

// The link is cut as the leader sets the writes aside, so they cannot be filed. Its disk is then lost.
func TestTheTrimmedWritesOfAReseedOutlastItsLeadersDisk(t *testing.T) {
	var leader *Node
	c := putBackTrimmedDisks(t, func(c *Cluster) {
		for _, n := range c.Nodes[East] {
			n.Fault = func(op errorfs.Op) error {
				if leader == nil && op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, UnfiledFolder) {
					leader = n
					c.Sever()
				}
				return nil
			}
		}
	})
	c.Eventually("the writes are set aside", func() bool { return leader != nil })
	c.Run(2 * time.Second)
	leader.Kill()
	c.StartNode(East, leader, memfs.NewCrashable())
	c.Heal()
	wantTrimmedWritesFiled(c)
}

// Each history has trimmed what the other lacks, and the former disks have the longer logs.
func TestTrimmedDisksThatArePutBackDestroyNoTrimmedWrite(t *testing.T) {
	for _, returning := range []pb.Region{East, West} {
		t.Run(returning.Name(), func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.LogRetention = time.Second })
			c.Attend()
			former := goOnFromOldDisks(c, returning, func(c *Cluster) { c.Run(30 * time.Second) })
			c.Run(30 * time.Second)
			c.RestartWith(returning, former)
			c.WantTheLaterWriteInForce()
			Equal(c, "that a loss is listed", len(c.Losses(West)) > 0, true)
			Equal(c, "the lost writes in the ledger", len(c.ItemsFor("lost")), 1)
		})
	}
}

func smallBudget(config *core.Config) {
	config.LogRetention, config.LogBudgetBytes = 2*time.Second, 1000
}

// Only West loses its disks, after it has taken over and abandoned its log. East re-seeds it, and the witness may have restarted too.
func TestASurvivorThatAbandonedItsLogAndIsPutBackUndoesNoLaterWrite(t *testing.T) {
	for _, witnessRestarts := range []bool{false, true} {
		t.Run(fmt.Sprint("the witness restarts: ", witnessRestarts), func(t *testing.T) {
			c := NewCluster(t, smallBudget)
			c.Attend()
			c.Create("zenith", West)
			for _, n := range c.Nodes[East] {
				n.Crash()
			}
			c.Run(10 * time.Second)
			abandoned := c.Overspend(West, "zenith")
			former := c.Disks(West)
			if witnessRestarts {
				c.Witness.Kill()
				c.Witness = c.Start("witness", c.Witness.Self().Peer, 0)
				witness.New(c.Witness)
			}
			c.RestartWith(West, nil)
			c.BringBack(East)
			c.Insist(East, Put("zenith", "x", "1", ""), "")
			c.Run(30 * time.Second)
			c.RestartWith(West, former)
			c.WantTheLaterWriteInForce()
			Equal(c, "the writes in the ledger", len(WholeLedger(c, West)), len(abandoned))
		})
	}
}

// East is falsely vouched for, takes over, and abandons its log.
func TestFalselyVouchedDisksThatHaveAbandonedTheirLogGiveWay(t *testing.T) {
	c := NewCluster(t, smallBudget)
	c.Create("zenith", West)
	old := c.Disks(East)
	write := Put("zenith", "x", "1", "")
	write.GetCommit().Both = true
	c.Must(West, write)
	c.Kill(West)
	c.RestartWith(East, old)
	c.Eventually("the vouch is taken", func() bool { return c.Do(East, Vouch("region")).GetDone() != nil })
	c.AwaitOwner("zenith", East)
	abandoned := c.Overspend(East, "zenith")
	c.StartRegion(West)
	c.WantTheLaterWriteInForce()
	Equal(c, "the writes in the ledger", len(WholeLedger(c, West)), len(abandoned))
}

// Each history has trimmed what the other lacks, and the later one has no write of a record.
func TestTrimmedDisksThatArePutBackUndoNoLaterTenantOrQuota(t *testing.T) {
	c := Stocked(t)
	former := c.LoseInBothRegions(func() { c.Must(East, Put("acme", "lost", "1", "")) })
	c.Create("shop", East)
	c.Must(East, SetQuota("acme", new(uint64(1<<30))))
	c.Checkpoint()
	c.RestartWith(East, former)
	c.Run(30 * time.Second)
	c.Converge()
	c.WantHome("shop", East)
	c.WantQuota("acme", 1<<30)
	Equal(c, "the lost writes in the ledger", len(c.ItemsFor("lost")), 1)
}

// East took West over in the lost history, and does so again, in the same term, while West's disks are swapped.
func TestDisksThatHadRejoinedALostTakeoverGiveWayToAnotherOfTheSameTerm(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Attend()
	takeOver := func(c *Cluster) {
		c.Kill(West)
		c.Run(2 * time.Second)
		c.Must(East, ConfirmDown(West))
		c.AwaitOwner("zenith", East)
	}
	former := goOnFromOldDisks(c, West, func(c *Cluster) {
		takeOver(c)
		c.BringBack(West)
		c.Kill(East)
		c.Kill(West)
	})
	takeOver(c)
	c.RestartWith(West, former)
	c.WantTheLaterWriteInForce()
	Equal(c, "the lost writes in the ledger", len(c.ItemsFor("lost")), 10)
}

// Former machines that have not rebooted prove that they ran nothing since, which says nothing of the machines that followed them.
func TestFormerMachinesThatNeverRebootedUndoNoLaterWrite(t *testing.T) {
	returnToMachinesThatNeverRebooted(t, func(*Cluster) {}, 0)
}

func TestFormerMachinesThatNeverRebootedUndoNoLaterWriteThoughMoreEpochBumpsWereLostWithThem(t *testing.T) {
	returnToMachinesThatNeverRebooted(t, func(c *Cluster) { c.Calendar = RightCalendar }, 3)
}

func returnToMachinesThatNeverRebooted(t *testing.T, prepare func(*Cluster), lostBumps int) {
	for name, meanwhile := range map[string]func(c *Cluster, returning pb.Region){
		"both start together": func(*Cluster, pb.Region) {},
		"they go on alone":    func(c *Cluster, _ pb.Region) { c.Run(30 * time.Second) },
		"they take over": func(c *Cluster, returning pb.Region) {
			c.Run(30 * time.Second)
			c.Must(returning, ConfirmDown(returning.Other()))
			c.AwaitOwner("acme", returning)
			c.AwaitOwner("zenith", returning)
		},
	} {
		for _, returning := range []pb.Region{East, West} {
			t.Run(name+"/"+returning.Name(), func(t *testing.T) {
				c := NewCluster(t, TwoSites)
				c.Attend()
				prepare(c)
				var putBack []func()
				goOnFromOldDisks(c, returning, func(c *Cluster) {
					for range lostBumps {
						bumpEpochs(c)
					}
					c.Must(East, Put("acme", "also", "1", "")) // so that both logs fork
					c.Converge()
					for _, n := range c.Nodes[returning] {
						n.Crash()
						disk, memory := n.Synced(), n.Watermark
						putBack = append(putBack, func() { n.Disk, n.Watermark = disk, memory })
					}
				})
				c.Kill(East)
				c.Kill(West)
				for _, put := range putBack {
					put()
				}
				c.StartRegion(returning)
				meanwhile(c, returning)
				c.StartRegion(returning.Other())
				c.Run(30 * time.Second)
				// The directories wait for an operator, since the later machines may still be running.
				c.Must(returning.Other(), Vouch("disks"))
				c.Must(returning.Other(), ConfirmDown(returning))
				c.ChooseFork(returning.Other())
				c.WantTheLaterWriteInForce()
				Equal(c, "the lost writes in the ledger", len(c.ItemsFor("lost")), 10)
			})
		}
	}
}

// East has filed its trimmed writes long before the narrow link has brought them all to West.
func TestTheLedgerIsNotCalledCompleteWhileFiledWritesAreCrossingTheLink(t *testing.T) {
	const records = 30
	c := NewCluster(t, longRetention)
	c.Attend()
	former := goOnFromOldDisks(c, East, func(c *Cluster) {
		for i := range records {
			c.Must(East, Put("acme", fmt.Sprint(i), c.Noise(100_000), ""))
		}
		trimLogs(c)
	})
	c.NarrowLink(200_000)
	c.RestartWith(East, former)
	c.Eventually("West has the first", func() bool { return c.Status(West).ItemsOpen() > 1 })
	var s *pb.StatusResponse
	c.Eventually("West's ledger is complete", func() bool { s = c.Status(West); return s.GetStrandedComplete() })
	Equal(c, "the items when the ledger was called complete", s.ItemsOpen(), records+1)
}

// returnToMachinesThatWereLeftRunning only cuts West's former machines off while it goes on at other addresses. They never restart.
func returnToMachinesThatWereLeftRunning(c *Cluster, later func()) {
	former := slices.Clone(c.Nodes[West])
	isFormer := func(p machine.Peer) bool {
		return slices.ContainsFunc(former, func(n *Node) bool { return n.Peer == p })
	}
	goOnFromOldDisks(c, West, func(c *Cluster) {
		c.Must(East, Put("acme", "also", "1", ""))
		c.Converge()
		c.Blocked = func(from, to machine.Peer) bool { return isFormer(from) != isFormer(to) }
		for i, n := range former {
			later := &Node{Name: n.Name, Peer: n.Peer}
			later.Peer.Address = "later-" + n.Peer.Address
			c.Nodes[West][i] = later
		}
		for i, n := range c.Nodes[West] {
			c.StartNode(West, n, former[i].Synced())
		}
		c.Kill(West)
	})
	later()
	c.Kill(East)
	c.Kill(West)
	c.Nodes[West] = former
	c.Heal()
	c.StartRegion(East)
	c.Run(30 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Must(East, ConfirmDown(West))
	c.ChooseFork(East)
	c.WantTheLaterWriteInForce()
}

func TestFormerMachinesThatWereLeftRunningUndoNoLaterWrite(t *testing.T) {
	returnToMachinesThatWereLeftRunning(NewCluster(t, TwoSites), func() {})
}

func TestFormerMachinesThatWereLeftRunningUndoNoLaterWriteOfTheOtherRegion(t *testing.T) {
	c := NewCluster(t, TwoSites)
	returnToMachinesThatWereLeftRunning(c, c.ShareAWriteOfEast)
	c.WantTheWriteOfEastInForce()
}

// The successors have the former machines' addresses, on a network of their own. East then returns to the first network.
func returnToTheNetworkOfMachinesThatWereLeftRunning(c *Cluster, alsoLost, meanwhile func(*Cluster)) {
	c.Create("acme", East)
	c.Create("zenith", West)
	old := map[pb.Region][]*memfs.FS{East: c.Disks(East), West: c.Disks(West)}
	c.Must(East, Put("acme", "lost", "1", ""))
	c.Must(West, Put("zenith", "lost", "1", ""))
	c.Converge()
	alsoLost(c)
	c.Kill(East)

	later := c.Elsewhere(old)
	later.Insist(West, Put("zenith", "x", "1", ""), "")
	later.ShareAWriteOfEast()
	later.Kill(East)
	later.Kill(West)

	c.Run(later.Now() - c.Now())
	meanwhile(c)
	c.RestartWith(East, later.Disks(East))
	c.Run(30 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Must(East, ConfirmDown(West))
	c.ChooseFork(East)
	c.WantTheLaterWriteInForce()
	c.WantTheWriteOfEastInForce()
}

func TestFormerMachinesThatWereLeftRunningAtTheSameAddressesUndoNoLaterWrite(t *testing.T) {
	nothing := func(*Cluster) {}
	returnToTheNetworkOfMachinesThatWereLeftRunning(NewCluster(t, TwoSites), nothing, nothing)
}

func TestFormerMachinesThatWereLeftRunningUndoNoLaterWriteByTheirDates(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.UseRightCalendar()
	returnToTheNetworkOfMachinesThatWereLeftRunning(c, func(*Cluster) {}, func(c *Cluster) { c.Run(15 * time.Second) })
}

func TestFormerMachinesThatWereLeftRunningUndoNoLaterWriteWhateverElseTheyDid(t *testing.T) {
	nothing := func(*Cluster) {}
	takeOver := func(c *Cluster) {
		c.Run(10 * time.Second)
		c.Must(West, ConfirmDown(East))
		c.AwaitOwner("acme", West)
		c.AwaitOwner("zenith", West)
	}
	laterTerm := func(c *Cluster) {
		c.Kill(East)
		takeOver(c)
		c.BringBack(East)
	}
	for name, story := range map[string]struct{ alsoLost, meanwhile func(*Cluster) }{
		"they had an epoch bump":                {bumpEpochs, nothing},
		"they have trimmed":                     {trimLogs, nothing},
		"they are in a later term":              {laterTerm, nothing},
		"they take over":                        {nothing, takeOver},
		"they had an epoch bump, and take over": {bumpEpochs, takeOver},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, TwoSites, longRetention)
			c.Calendar = RightCalendar
			c.Attend()
			returnToTheNetworkOfMachinesThatWereLeftRunning(c, story.alsoLost, story.meanwhile)
			Equal(c, "the lost writes in the ledger", len(c.ItemsFor("lost")), 2)
		})
	}
}

func TestFormerMachinesThatWereLeftRunningUndoNoLaterWriteThoughMoreEpochBumpsWereLostWithThem(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Calendar = RightCalendar
	c.Attend()
	returnToTheNetworkOfMachinesThatWereLeftRunning(c, func(c *Cluster) {
		for range 3 {
			bumpEpochs(c)
		}
	}, func(*Cluster) {})
}

// West's machines are not former ones, though by the calendars the lost epoch bump came after all that they have had from East.
func TestCalendarsThatWentBackDoNotMakeFormerMachinesOfARegionWhoseWitnessRemembers(t *testing.T) {
	c := NewCluster(t)
	c.Attend()
	c.Calendar = RightCalendar
	c.RestartWith(East, goOnFromOldDisks(c, East, func(c *Cluster) {
		bumpEpochs(c)
		c.Calendar = c.Calendar.Add(-time.Hour)
	}))
	c.ChooseFork(West)
	c.WantTheLaterWriteInForce()
}

// East lost power, and has taken over on a true word. It lacks an entry that West's former disks have, but that was lost before.
func TestASurvivorThatWasTrulyVouchedForDoesNotGiveWayToFormerDisks(t *testing.T) {
	putBackDisksBesideAVouchedSurvivor(NewCluster(t, TwoSites), 0)
}

func TestASurvivorThatWasTrulyVouchedForDoesNotGiveWayToFormerDisksByTheirDates(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Attend()
	c.UseRightCalendar()
	putBackDisksBesideAVouchedSurvivor(c, 0)
}

func TestASurvivorThatWasTrulyVouchedForDoesNotGiveWayThoughTheCalendarsWentBack(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Attend()
	c.UseRightCalendar()
	putBackDisksBesideAVouchedSurvivor(c, -time.Hour)
}

func putBackDisksBesideAVouchedSurvivor(c *Cluster, jump time.Duration) {
	c.Attend()
	former := goOnFromOldDisks(c, West, func(c *Cluster) {
		c.Must(East, Put("acme", "also", "1", ""))
		c.Converge()
		c.Calendar = c.Calendar.Add(jump)
	})
	c.ShareAWriteOfEast()
	c.Kill(West)
	c.RestartWith(East, c.Disks(East))
	c.Run(10 * time.Second)
	c.Must(East, Vouch("region"))
	c.Run(10 * time.Second)
	c.Must(East, ConfirmDown(West))
	c.AwaitOwner("zenith", East)
	c.RestartWith(West, former)
	c.ChooseFork(East)
	c.WantTheLaterWriteInForce()
	c.WantTheWriteOfEastInForce()
}

// Both regions go back to former machines, which have not rebooted, so the later history has no epoch bump.
// It returns a region's disks from the history between, which has one.
func goOnWithFormerMachines(c *Cluster, of pb.Region) (left []*memfs.FS) {
	c.Calendar = RightCalendar
	c.Create("acme", East)
	c.Create("zenith", West)
	var moveBack []func()
	for _, n := range slices.Concat(c.Nodes[East], c.Nodes[West]) {
		n.Crash()
		disk, memory := n.Synced(), n.Watermark
		moveBack = append(moveBack, func() { n.Disk, n.Watermark = disk, memory })
	}
	c.Kill(West)
	c.RestartWith(East, c.Disks(East))
	c.StartRegion(West)
	c.Converge()
	left = c.Disks(of)
	c.Kill(East)
	c.Kill(West)
	for _, move := range moveBack {
		move()
	}
	c.StartRegion(East)
	c.StartRegion(West)
	c.Converge()
	c.Insist(West, Put("zenith", "x", "1", ""), "")
	c.ShareAWriteOfEast()
	return left
}

func TestFormerMachinesThatBothRegionsWentOnWithDoNotGiveWay(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Attend()
	c.RestartWith(East, goOnWithFormerMachines(c, East))
	c.Run(30 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Must(East, ConfirmDown(West))
	c.ChooseFork(West)
	c.WantTheLaterWriteInForce()
	c.WantTheWriteOfEastInForce()
}

func TestFalselyVouchedFormerDisksGiveWayThoughOnlyTheyHaveAnEpochBump(t *testing.T) {
	for _, powerLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("the later history loses power: ", powerLoss), func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.Attend()
			left := goOnWithFormerMachines(c, West)
			if powerLoss {
				c.Kill(East)
			} else {
				c.Crash(East)
			}
			c.RestartWith(West, left)
			c.Run(10 * time.Second)
			c.Must(West, Vouch("region"))
			c.Run(10 * time.Second)
			c.Must(West, ConfirmDown(East))
			c.AwaitOwner("acme", West)
			c.StartRegion(East)
			c.ChooseFork(East)
			c.WantTheLaterWriteInForce()
			c.WantTheWriteOfEastInForce()
		})
	}
}

// West has no entry from East that is later than the rehearsal's epoch bump.
func TestTheDisksOfARehearsalUndoNoWriteOfARegionThatNeverStopped(t *testing.T) {
	both := func(c *Cluster) {
		ShareAWriteOfWest(c)
		c.ShareAWriteOfEast()
	}
	idleAndChangeLeaders := func(c *Cluster) {
		c.Run(11 * time.Minute)
		c.Kill(East)
		for _, n := range c.Nodes[West] {
			n.Kill()
			c.Run(3 * time.Second)
			c.StartNode(West, n, n.Disk)
			c.Run(3 * time.Second)
		}
	}
	for name, story := range map[string]struct{ sinceTheCopy, afterwards func(*Cluster) }{
		"only West writes afterwards":     {(*Cluster).ShareAWriteOfEast, ShareAWriteOfWest},
		"only West writes since the copy": {func(*Cluster) {}, ShareAWriteOfWest},
		"nobody writes afterwards":        {both, func(c *Cluster) { c.Run(15 * time.Second) }},
		"the shards have long been idle":  {func(c *Cluster) { both(c); c.Run(6 * time.Minute) }, idleAndChangeLeaders},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			rehearsed := c.Rehearse(story.sinceTheCopy)
			story.afterwards(c)
			putEastOn(c, rehearsed)
			Equal(c, "the rehearsal's writes in the ledger", len(c.ItemsFor("rehearsed")), 1)
		})
	}
}

func TestTheDisksOfARehearsalUndoNoWriteThoughBothRegionsRestart(t *testing.T) {
	c := NewCluster(t, TwoSites)
	rehearsed := c.Rehearse((*Cluster).ShareAWriteOfEast)
	ShareAWriteOfWest(c)
	c.Kill(East)
	c.RestartWith(West, c.Disks(West))
	putEastOn(c, rehearsed)
}

func putEastOn(c *Cluster, rehearsed []*memfs.FS) {
	c.RestartWith(East, rehearsed)
	c.Run(30 * time.Second)
	c.Do(East, Vouch("disks"))
	c.Do(East, ConfirmDown(West))
	c.ChooseFork(West)
	c.WantTheLaterWriteInForce()
}

// West never restarts as a whole. But only its leaders knew that they had met East since the rehearsal, and they stop before a command has recorded that.
func TestTheDisksOfARehearsalUndoNoWriteThoughLeadersChangeBeforeAMeetingIsRecorded(t *testing.T) {
	c := NewCluster(t, TwoSites)
	rehearsed := c.Rehearse(func(c *Cluster) {
		ShareAWriteOfWest(c)
		c.ShareAWriteOfEast()
		c.Run(6 * time.Minute) // so that its next command is minutes away
	})
	c.Kill(East)
	for _, n := range c.Nodes[West] {
		n.Kill()
		c.Run(3 * time.Second)
		c.StartNode(West, n, n.Disk)
		c.Run(3 * time.Second)
	}
	putEastOn(c, rehearsed)
}

// The later history has more epoch bumps, since the witness remembered the lost one. But the dates are asked first.
func TestDisksThatArePutBackUndoNoLaterWriteThoughTheCalendarsWentBackBesideAWitness(t *testing.T) {
	c := NewCluster(t)
	c.Attend()
	c.Calendar = RightCalendar
	former := goOnFromOldDisks(c, East, func(c *Cluster) {
		bumpEpochs(c)
		c.Calendar = c.Calendar.Add(-time.Hour)
	})
	c.Kill(West)
	c.RestartWith(East, former)
	c.StartRegion(West)
	c.ChooseFork(West)
	c.WantTheLaterWriteInForce()
}

// West has stayed up since the later write, though by the calendars the lost epoch bump came after that.
func TestDisksThatArePutBackUndoNoWriteOfARegionThatStayedUpThoughTheCalendarsWentBack(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Attend()
	c.Calendar = RightCalendar
	c.RestartWith(East, goOnFromOldDisks(c, East, func(c *Cluster) {
		bumpEpochs(c)
		c.Kill(East)
		c.Kill(West)
		c.Calendar = c.Calendar.Add(-time.Hour)
	}))
	c.ChooseFork(West)
	c.WantTheLaterWriteInForce()
}

// East is dead before the rehearsal begins, so West cannot have met it since the rehearsal's epoch bump.
func rehearseAfterEastDied(c *Cluster, before func(*Cluster)) {
	rehearsed := c.Rehearse(func(c *Cluster) {
		before(c)
		ShareAWriteOfWest(c)
		c.Kill(East)
		c.Run(10 * time.Second)
	})
	c.RestartWith(East, rehearsed)
	c.Run(30 * time.Second)
	Equal(c, "that West's write is in force", c.Do(West, Get("zenith", "x", "")).GetError() == nil, true)
	c.Do(East, Vouch("disks"))
	c.Do(East, ConfirmDown(West))
	c.ChooseFork(West)
	c.WantTheLaterWriteInForce()
	Equal(c, "the rehearsal's writes in the ledger", len(c.ItemsFor("rehearsed")), 1)
}

func TestTheDisksOfARehearsalAfterARegionDiedUndoNoWriteOfTheOther(t *testing.T) {
	c := NewCluster(t, TwoSites, func(config *core.Config) { config.Shards = 1 })
	rehearseAfterEastDied(c, (*Cluster).ShareAWriteOfEast)
	c.WantTheWriteOfEastInForce()
}

// East has written nothing in West's shard since the copy.
func TestTheDisksOfARehearsalAfterASilentRegionDiedUndoNoWriteOfTheOther(t *testing.T) {
	rehearseAfterEastDied(NewCluster(t, TwoSites), func(*Cluster) {})
}
