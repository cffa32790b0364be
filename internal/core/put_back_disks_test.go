package core_test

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
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// goOnFromOldDisks has both regions lose ten writes and whatever else happens, and then share a new write. It returns a region's disks from before the loss.
func (c *cluster) goOnFromOldDisks(of pb.Region, alsoLost func(*cluster)) (former []*memfs.FS) {
	c.create("acme", east)
	c.create("zenith", west)
	oldEast, oldWest := c.disks(east), c.disks(west)
	for range 10 {
		c.must(west, put("zenith", "lost", "1", ""))
	}
	c.converge()
	alsoLost(c)
	former = c.disks(of)
	c.restartWith(east, oldEast)
	c.restartWith(west, oldWest)
	if c.formerMachineRuns(of) {
		c.answerFalsely()
	}
	c.converge()
	c.insist(west, put("zenith", "x", "1", ""), "")
	c.converge()
	return former
}

func (c *cluster) wantTheLaterWriteInForce() {
	c.Helper()
	c.Run(30 * time.Second)
	c.converge()
	equal(c, "that the write which both regions had is in force", c.do(west, get("zenith", "x", "")).GetError() == nil, true)
	c.eventually("every tenant is writable", func() bool { return c.statuses().Writable() })
}

// Both regions go on from old disks, and both have a new write. One region alone then gets its former disks back, which have more of West's log than West.
func TestDisksThatArePutBackUndoNoWriteThatBothRegionsHadSince(t *testing.T) {
	witnessed, nothing := func(*core.Config) {}, func(*cluster) {}
	powerLoss := func(c *cluster) {
		c.restartWith(east, c.disks(east))
		c.converge()
	}
	takeover := func(c *cluster) {
		c.kill(east)
		c.awaitOwner("acme", west)
		c.bringBack(east)
	}
	for name, story := range map[string]struct {
		configure     func(*core.Config)
		alsoLost      func(*cluster)
		otherRestarts bool
	}{
		"the other region runs":      {witnessed, nothing, false},
		"the other region restarts":  {twoSites, nothing, true},
		"they had an epoch bump too": {twoSites, powerLoss, false},
		"they are in a later term":   {witnessed, takeover, false},
	} {
		for _, returning := range []pb.Region{east, west} {
			t.Run(name+"/"+returning.Name(), func(t *testing.T) {
				c := newCluster(t, story.configure)
				c.attend()
				c.restartWith(returning, c.goOnFromOldDisks(returning, story.alsoLost))
				if other := returning.Other(); story.otherRestarts {
					c.restartWith(other, c.disks(other))
					c.chooseFork(other)
				}
				c.wantTheLaterWriteInForce()
				equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 10)
				c.epochOfAWrite(returning, "zenith")
			})
		}
	}
}

// The former disks have trimmed the lost writes, so their records are the only copy. To swap disks may take long enough for a takeover.
func TestTrimmedDisksThatArePutBackUndoNoWriteThatBothRegionsHadSince(t *testing.T) {
	for _, returning := range []pb.Region{east, west} {
		for _, takenOver := range []bool{false, true} {
			t.Run(fmt.Sprint(returning.Name(), "/taken over: ", takenOver), func(t *testing.T) {
				c := newCluster(t, longRetention)
				c.attend()
				former := c.goOnFromOldDisks(returning, trimLogs)
				if c.kill(returning); takenOver {
					c.awaitOwner("acme", returning.Other())
					c.awaitOwner("zenith", returning.Other())
				}
				c.restartWith(returning, former)
				c.wantTheLaterWriteInForce()
				equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 1)
			})
		}
	}
}

func longRetention(config *core.Config) { config.LogRetention = 2 * time.Minute }

func trimLogs(c *cluster) { c.Run(3 * time.Minute) }

// The former disks are a survivor's, whose takeover is still open. They have trimmed what West wrote before that.
func TestATrimmedSurvivorThatIsPutBackUndoesNoWriteThatBothRegionsHadSince(t *testing.T) {
	c := newCluster(t, longRetention)
	c.attend()
	c.restartWith(east, c.goOnFromOldDisks(east, func(c *cluster) {
		c.kill(west)
		c.awaitOwner("zenith", east)
		trimLogs(c)
	}))
	c.wantTheLaterWriteInForce()
	equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 1)
}

var rightCalendar = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// useRightCalendar sets it on the machines that are running, too.
func (c *cluster) useRightCalendar() {
	c.calendar = rightCalendar
	for _, n := range c.everyNode() {
		n.machine.WallError += c.calendar.Add(c.Now()).Sub(n.machine.Wall())
	}
}

// bumpEpochs has both regions lose power.
func bumpEpochs(c *cluster) {
	c.kill(west)
	c.restartWith(east, c.disks(east))
	c.start(west)
	c.converge()
}

// Between two sites no machine remembers the epoch bump of the lost history, so the later one counts it again.
func TestDisksThatArePutBackUndoNoLaterWriteThoughAnEpochBumpWasLostWithThem(t *testing.T) {
	for name, story := range map[string]struct{ takeover, rejoin, otherRestarts bool }{
		"the other region restarts":      {false, false, true},
		"they are in a later term":       {true, true, false},
		"they have an open takeover":     {true, false, false},
		"a later term, and both restart": {true, true, true},
	} {
		for _, returning := range []pb.Region{east, west} {
			t.Run(name+"/"+returning.Name(), func(t *testing.T) {
				c, other := newCluster(t, twoSites, longRetention), returning.Other()
				c.attend()
				c.calendar = rightCalendar
				c.restartWith(returning, c.goOnFromOldDisks(returning, func(c *cluster) {
					if bumpEpochs(c); story.takeover {
						c.kill(other)
						c.Run(10 * time.Second)
						c.must(returning, confirmDown(other))
						c.awaitOwner("acme", returning)
						c.awaitOwner("zenith", returning)
					}
					if story.rejoin {
						c.bringBack(other)
					}
					c.kill(east)
					c.kill(west)
				}))
				if story.otherRestarts {
					c.restartWith(other, c.disks(other))
					c.chooseFork(other)
				}
				c.wantTheLaterWriteInForce()
				equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 10)
			})
		}
	}
}

// putBackDisksWithMoreEpochBumps has both regions restart, so neither is known to be current. The calendars jump as the first history is lost.
func putBackDisksWithMoreEpochBumps(t *testing.T, jump time.Duration) *cluster {
	c := newCluster(t, twoSites, func(config *core.Config) { config.LogRetention = time.Second })
	c.attend()
	c.calendar = rightCalendar
	former := c.goOnFromOldDisks(east, func(c *cluster) {
		for range 3 {
			bumpEpochs(c)
		}
		c.Run(30 * time.Second)
		c.kill(east)
		c.kill(west)
		c.calendar = c.calendar.Add(jump)
	})
	c.Run(30 * time.Second)
	c.kill(west)
	c.restartWith(east, former)
	c.start(west)
	c.chooseFork(west)
	return c
}

func TestDisksThatArePutBackUndoNoLaterWriteThoughMoreEpochBumpsWereLostWithThem(t *testing.T) {
	c := putBackDisksWithMoreEpochBumps(t, 0)
	c.wantTheLaterWriteInForce()
	equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 1)
}

func TestDisksThatArePutBackUndoNoLaterWriteThoughTheCalendarsWentBack(t *testing.T) {
	putBackDisksWithMoreEpochBumps(t, -time.Hour).wantTheLaterWriteInForce()
}

func TestATrimmedWriteThatFormerDisksUndoReachesTheLedger(t *testing.T) {
	c := putBackDisksWithMoreEpochBumps(t, -time.Hour)
	c.Run(30 * time.Second)
	c.converge()
	for _, key := range []string{"x", "lost"} {
		equal(c, "that "+key+" is in force or in the ledger", c.do(west, get("zenith", key, "")).GetError() == nil || len(c.itemsFor(key)) == 1, true)
	}
}

// The lost history has no epoch bump of its own, so the counts tell, whatever the dates.
func TestCalendarsThatWentBackDoNotFavourDisksThatHadNoEpochBumpOfTheirOwn(t *testing.T) {
	c := newCluster(t, twoSites)
	c.attend()
	c.calendar = rightCalendar
	bumpEpochs(c)
	former := c.goOnFromOldDisks(east, func(c *cluster) { c.calendar = c.calendar.Add(-time.Hour) })
	c.kill(west)
	c.restartWith(east, former)
	c.start(west)
	c.chooseFork(west)
	c.wantTheLaterWriteInForce()
}

// putBackTrimmedDisks returns East's former disks, which have trimmed a put, a delete and a new tenant, and have the entries of a later put and delete.
func putBackTrimmedDisks(t *testing.T, meanwhile func(*cluster)) *cluster {
	c := newCluster(t, longRetention, func(config *core.Config) { config.Shards = 1 })
	c.attend()
	c.create("acme", east)
	for _, key := range stock {
		c.must(east, put("acme", key, "0", ""))
	}
	c.converge()
	oldEast, oldWest := c.disks(east), c.disks(west)
	c.must(east, put("acme", "a", "1", ""))
	c.must(east, put("acme", "b", "", ""))
	c.openShop()
	trimLogs(c)
	c.must(east, put("acme", "c", "1", ""))
	c.must(east, put("acme", "d", "", ""))
	former := c.disks(east)
	c.kill(east)
	c.restartWith(west, oldWest)
	c.restartWith(east, oldEast)
	c.converge()
	c.insist(east, put("acme", "x", "1", ""), "")
	c.converge()
	meanwhile(c)
	c.restartWith(east, former)
	return c
}

func (c *cluster) wantTrimmedWritesFiled() {
	c.Helper()
	c.Run(2 * time.Minute)
	c.converge()
	c.wantRecord("x", "1")
	equal(c, "the writes in the ledger", len(wholeLedger(c, west)), 5)
	for _, key := range stock {
		c.wantRecord(key, "0")
		c.forceOpen(key)
	}
	for i, want := range []string{"1", "", "1", "", "0"} {
		c.wantRecord(stock[i], want)
	}
	c.wantShopBack()
}

func TestAReseedFilesThePutsDeletesAndCreationsThatItsShardHasTrimmed(t *testing.T) {
	putBackTrimmedDisks(t, func(*cluster) {}).wantTrimmedWritesFiled()
}

// The creation has been trimmed and the write has not, so the write alone would pass for one of the name's new tenant.
func TestAReseedShowsNoWriteOfATrimmedTenantToAnotherOfItsName(t *testing.T) {
	c := newCluster(t, longRetention)
	c.attend()
	former := c.goOnFromOldDisks(east, func(c *cluster) {
		c.must(east, creationUnder("alice", "shop", east))
		trimLogs(c)
		c.must(east, put("shop", "bank", `"alice"`, ""))
	})
	c.must(west, creationUnder("bob", "shop", east))
	c.converge()
	bob := c.tokenOf(west, "bob", "shop")
	c.restartWith(east, former)
	c.wantTheLaterWriteInForce()
	equal(c, "the items that Bob sees", len(c.must(west, bob(ledgerOfShop())).GetListStranded().Items), 0)
	c.keptFromBob(bob)
}

func refuseUnfiled(full *bool) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if *full && op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, unfiledFolder) {
			return syscall.ENOSPC
		}
		return nil
	}
}

func TestAReseedWaitsUntilItsShardCanSetItsTrimmedWritesAside(t *testing.T) {
	full := true
	c := putBackTrimmedDisks(t, func(c *cluster) {
		for _, n := range c.nodes[east] {
			n.fault = refuseUnfiled(&full)
		}
	})
	c.Run(90 * time.Second)
	equal(c, "that an alarm says so", c.hasAlarm(east, "cannot set aside"), true)
	full = false
	c.wantTrimmedWritesFiled()
}

func TestTheTrimmedWritesOfAReseedTakeNoRoomThatTheDiskLacks(t *testing.T) {
	const records = 30
	c := newCluster(t, longRetention)
	c.attend()
	former := c.goOnFromOldDisks(east, func(c *cluster) {
		for i := range records {
			c.must(east, put("acme", fmt.Sprint(i), c.noise(100_000), ""))
		}
		trimLogs(c)
	})
	setFree := func(bytes uint64) {
		for _, disk := range former {
			disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 8 << 20})
		}
	}
	setFree(3 << 19)
	c.restartWith(east, former)
	c.eventually("an alarm says so", func() bool { return c.hasAlarm(east, "cannot set aside") })
	setFree(1 << 30)
	c.Run(time.Minute)
	c.wantTheLaterWriteInForce()
	equal(c, "the writes in the ledger", len(wholeLedger(c, west)), records+1)
}

// The link is cut as the leader sets the writes aside, so they cannot be filed. Its disk is then lost.
func TestTheTrimmedWritesOfAReseedOutlastItsLeadersDisk(t *testing.T) {
	var leader *node
	c := putBackTrimmedDisks(t, func(c *cluster) {
		for _, n := range c.nodes[east] {
			n.fault = func(op errorfs.Op) error {
				if leader == nil && op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, unfiledFolder) {
					leader = n
					c.sever()
				}
				return nil
			}
		}
	})
	c.eventually("the writes are set aside", func() bool { return leader != nil })
	c.Run(2 * time.Second)
	leader.kill()
	c.startNode(east, leader, memfs.NewCrashable())
	c.heal()
	c.wantTrimmedWritesFiled()
}

// Each history has trimmed what the other lacks, and the former disks have the longer logs.
func TestTrimmedDisksThatArePutBackDestroyNoTrimmedWrite(t *testing.T) {
	for _, returning := range []pb.Region{east, west} {
		t.Run(returning.Name(), func(t *testing.T) {
			c := newCluster(t, func(config *core.Config) { config.LogRetention = time.Second })
			c.attend()
			former := c.goOnFromOldDisks(returning, func(c *cluster) { c.Run(30 * time.Second) })
			c.Run(30 * time.Second)
			c.restartWith(returning, former)
			c.wantTheLaterWriteInForce()
			equal(c, "that a loss is listed", len(c.losses(west)) > 0, true)
			equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 1)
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
			c := newCluster(t, smallBudget)
			c.attend()
			c.create("zenith", west)
			for _, n := range c.nodes[east] {
				n.crash()
			}
			c.Run(10 * time.Second)
			abandoned := c.overspend(west, "zenith")
			former := c.disks(west)
			if witnessRestarts {
				c.witness.Kill()
				c.witness = c.Start("witness", c.witness.Self().Peer, 0)
				witness.New(c.witness)
			}
			c.restartWith(west, nil)
			c.bringBack(east)
			c.insist(east, put("zenith", "x", "1", ""), "")
			c.Run(30 * time.Second)
			c.restartWith(west, former)
			c.wantTheLaterWriteInForce()
			equal(c, "the writes in the ledger", len(wholeLedger(c, west)), len(abandoned))
		})
	}
}

// East is falsely vouched for, takes over, and abandons its log.
func TestFalselyVouchedDisksThatHaveAbandonedTheirLogGiveWay(t *testing.T) {
	c := newCluster(t, smallBudget)
	c.create("zenith", west)
	old := c.disks(east)
	write := put("zenith", "x", "1", "")
	write.GetCommit().Both = true
	c.must(west, write)
	c.kill(west)
	c.restartWith(east, old)
	c.eventually("the vouch is taken", func() bool { return c.do(east, vouch("region")).GetDone() != nil })
	c.awaitOwner("zenith", east)
	abandoned := c.overspend(east, "zenith")
	c.start(west)
	c.wantTheLaterWriteInForce()
	equal(c, "the writes in the ledger", len(wholeLedger(c, west)), len(abandoned))
}

// Each history has trimmed what the other lacks, and the later one has no write of a record.
func TestTrimmedDisksThatArePutBackUndoNoLaterTenantOrQuota(t *testing.T) {
	c := stocked(t)
	former := c.loseInBothRegions(func() { c.must(east, put("acme", "lost", "1", "")) })
	c.create("shop", east)
	c.must(east, setQuota("acme", new(uint64(1<<30))))
	c.checkpoint()
	c.restartWith(east, former)
	c.Run(30 * time.Second)
	c.converge()
	c.wantHome("shop", east)
	c.wantQuota("acme", 1<<30)
	equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 1)
}

// East took West over in the lost history, and does so again, in the same term, while West's disks are swapped.
func TestDisksThatHadRejoinedALostTakeoverGiveWayToAnotherOfTheSameTerm(t *testing.T) {
	c := newCluster(t, twoSites)
	c.attend()
	takeOver := func(c *cluster) {
		c.kill(west)
		c.Run(2 * time.Second)
		c.must(east, confirmDown(west))
		c.awaitOwner("zenith", east)
	}
	former := c.goOnFromOldDisks(west, func(c *cluster) {
		takeOver(c)
		c.bringBack(west)
		c.kill(east)
		c.kill(west)
	})
	takeOver(c)
	c.restartWith(west, former)
	c.wantTheLaterWriteInForce()
	equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 10)
}

// Former machines that have not rebooted prove that they ran nothing since, which says nothing of the machines that followed them.
func TestFormerMachinesThatNeverRebootedUndoNoLaterWrite(t *testing.T) {
	returnToMachinesThatNeverRebooted(t, func(*cluster) {}, 0)
}

func TestFormerMachinesThatNeverRebootedUndoNoLaterWriteThoughMoreEpochBumpsWereLostWithThem(t *testing.T) {
	returnToMachinesThatNeverRebooted(t, func(c *cluster) { c.calendar = rightCalendar }, 3)
}

func returnToMachinesThatNeverRebooted(t *testing.T, prepare func(*cluster), lostBumps int) {
	for name, meanwhile := range map[string]func(c *cluster, returning pb.Region){
		"both start together": func(*cluster, pb.Region) {},
		"they go on alone":    func(c *cluster, _ pb.Region) { c.Run(30 * time.Second) },
		"they take over": func(c *cluster, returning pb.Region) {
			c.Run(30 * time.Second)
			c.must(returning, confirmDown(returning.Other()))
			c.awaitOwner("acme", returning)
			c.awaitOwner("zenith", returning)
		},
	} {
		for _, returning := range []pb.Region{east, west} {
			t.Run(name+"/"+returning.Name(), func(t *testing.T) {
				c := newCluster(t, twoSites)
				c.attend()
				prepare(c)
				var putBack []func()
				c.goOnFromOldDisks(returning, func(c *cluster) {
					for range lostBumps {
						bumpEpochs(c)
					}
					c.must(east, put("acme", "also", "1", "")) // so that both logs fork
					c.converge()
					for _, n := range c.nodes[returning] {
						n.crash()
						disk, memory := n.synced(), n.watermark
						putBack = append(putBack, func() { n.disk, n.watermark = disk, memory })
					}
				})
				c.kill(east)
				c.kill(west)
				for _, put := range putBack {
					put()
				}
				c.start(returning)
				meanwhile(c, returning)
				c.start(returning.Other())
				c.Run(30 * time.Second)
				// The directories wait for an operator, since the later machines may still be running.
				c.must(returning.Other(), vouch("disks"))
				c.must(returning.Other(), confirmDown(returning))
				c.chooseFork(returning.Other())
				c.wantTheLaterWriteInForce()
				equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 10)
			})
		}
	}
}

// East has filed its trimmed writes long before the narrow link has brought them all to West.
func TestTheLedgerIsNotCalledCompleteWhileFiledWritesAreCrossingTheLink(t *testing.T) {
	const records = 30
	c := newCluster(t, longRetention)
	c.attend()
	former := c.goOnFromOldDisks(east, func(c *cluster) {
		for i := range records {
			c.must(east, put("acme", fmt.Sprint(i), c.noise(100_000), ""))
		}
		trimLogs(c)
	})
	c.narrowLink(200_000)
	c.restartWith(east, former)
	c.eventually("West has the first", func() bool { return c.status(west).ItemsOpen() > 1 })
	var s *pb.StatusResponse
	c.eventually("West's ledger is complete", func() bool { s = c.status(west); return s.GetStrandedComplete() })
	equal(c, "the items when the ledger was called complete", s.ItemsOpen(), records+1)
}

// returnToMachinesThatWereLeftRunning only cuts West's former machines off while it goes on at other addresses. They never restart.
func (c *cluster) returnToMachinesThatWereLeftRunning(later func()) {
	former := slices.Clone(c.nodes[west])
	isFormer := func(p machine.Peer) bool {
		return slices.ContainsFunc(former, func(n *node) bool { return n.peer == p })
	}
	c.goOnFromOldDisks(west, func(c *cluster) {
		c.must(east, put("acme", "also", "1", ""))
		c.converge()
		c.Blocked = func(from, to machine.Peer) bool { return isFormer(from) != isFormer(to) }
		for i, n := range former {
			later := &node{name: n.name, peer: n.peer}
			later.peer.Address = "later-" + n.peer.Address
			c.nodes[west][i] = later
		}
		for i, n := range c.nodes[west] {
			c.startNode(west, n, former[i].synced())
		}
		c.kill(west)
	})
	later()
	c.kill(east)
	c.kill(west)
	c.nodes[west] = former
	c.heal()
	c.start(east)
	c.Run(30 * time.Second)
	c.must(east, vouch("disks"))
	c.must(east, confirmDown(west))
	c.chooseFork(east)
	c.wantTheLaterWriteInForce()
}

func TestFormerMachinesThatWereLeftRunningUndoNoLaterWrite(t *testing.T) {
	newCluster(t, twoSites).returnToMachinesThatWereLeftRunning(func() {})
}

func TestFormerMachinesThatWereLeftRunningUndoNoLaterWriteOfTheOtherRegion(t *testing.T) {
	c := newCluster(t, twoSites)
	c.returnToMachinesThatWereLeftRunning(c.shareAWriteOfEast)
	c.wantTheWriteOfEastInForce()
}

func (c *cluster) shareAWriteOfEast() {
	c.insist(east, put("acme", "x", "1", ""), "")
	c.converge()
}

func (c *cluster) wantTheWriteOfEastInForce() {
	c.Helper()
	inForce := c.do(east, get("acme", "x", "")).GetError() == nil
	equal(c, "that East's later write is kept, and a loss listed", (inForce || len(c.itemsFor("x")) == 1) && len(c.losses(east)) > 0, true)
	equal(c, "that East's later write is in force", inForce, true)
}

// elsewhere starts both regions on other disks, at the same addresses but on a network of their own.
func (c *cluster) elsewhere(old map[pb.Region][]*memfs.FS) *cluster {
	later := &cluster{TB: c.TB, World: sim.NewWorld(2), config: c.config, nodes: map[pb.Region][]*node{}, calendar: c.calendar}
	for region, disks := range old {
		for i, n := range c.nodes[region] {
			later.nodes[region] = append(later.nodes[region], &node{name: n.name, peer: n.peer, disk: disks[i]})
		}
	}
	later.Run(c.Now())
	if c.witness != nil {
		later.bootWitnessAgain()
	}
	later.start(east)
	later.start(west)
	later.attend() // The operator of this network knows of no other machines.
	later.converge()
	return later
}

// The successors have the former machines' addresses, on a network of their own. East then returns to the first network.
func (c *cluster) returnToTheNetworkOfMachinesThatWereLeftRunning(alsoLost, meanwhile func(*cluster)) {
	c.create("acme", east)
	c.create("zenith", west)
	old := map[pb.Region][]*memfs.FS{east: c.disks(east), west: c.disks(west)}
	c.must(east, put("acme", "lost", "1", ""))
	c.must(west, put("zenith", "lost", "1", ""))
	c.converge()
	alsoLost(c)
	c.kill(east)

	later := c.elsewhere(old)
	later.insist(west, put("zenith", "x", "1", ""), "")
	later.shareAWriteOfEast()
	later.kill(east)
	later.kill(west)

	c.Run(later.Now() - c.Now())
	meanwhile(c)
	c.restartWith(east, later.disks(east))
	c.Run(30 * time.Second)
	c.must(east, vouch("disks"))
	c.must(east, confirmDown(west))
	c.chooseFork(east)
	c.wantTheLaterWriteInForce()
	c.wantTheWriteOfEastInForce()
}

func TestFormerMachinesThatWereLeftRunningAtTheSameAddressesUndoNoLaterWrite(t *testing.T) {
	nothing := func(*cluster) {}
	newCluster(t, twoSites).returnToTheNetworkOfMachinesThatWereLeftRunning(nothing, nothing)
}

func TestFormerMachinesThatWereLeftRunningUndoNoLaterWriteByTheirDates(t *testing.T) {
	c := newCluster(t, twoSites)
	c.useRightCalendar()
	c.returnToTheNetworkOfMachinesThatWereLeftRunning(func(*cluster) {}, func(c *cluster) { c.Run(15 * time.Second) })
}

func TestFormerMachinesThatWereLeftRunningUndoNoLaterWriteWhateverElseTheyDid(t *testing.T) {
	nothing := func(*cluster) {}
	takeOver := func(c *cluster) {
		c.Run(10 * time.Second)
		c.must(west, confirmDown(east))
		c.awaitOwner("acme", west)
		c.awaitOwner("zenith", west)
	}
	laterTerm := func(c *cluster) {
		c.kill(east)
		takeOver(c)
		c.bringBack(east)
	}
	for name, story := range map[string]struct{ alsoLost, meanwhile func(*cluster) }{
		"they had an epoch bump":                {bumpEpochs, nothing},
		"they have trimmed":                     {trimLogs, nothing},
		"they are in a later term":              {laterTerm, nothing},
		"they take over":                        {nothing, takeOver},
		"they had an epoch bump, and take over": {bumpEpochs, takeOver},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, twoSites, longRetention)
			c.calendar = rightCalendar
			c.attend()
			c.returnToTheNetworkOfMachinesThatWereLeftRunning(story.alsoLost, story.meanwhile)
			equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 2)
		})
	}
}

func TestFormerMachinesThatWereLeftRunningUndoNoLaterWriteThoughMoreEpochBumpsWereLostWithThem(t *testing.T) {
	c := newCluster(t, twoSites)
	c.calendar = rightCalendar
	c.attend()
	c.returnToTheNetworkOfMachinesThatWereLeftRunning(func(c *cluster) {
		for range 3 {
			bumpEpochs(c)
		}
	}, func(*cluster) {})
}

// West's machines are not former ones, though by the calendars the lost epoch bump came after all that they have had from East.
func TestCalendarsThatWentBackDoNotMakeFormerMachinesOfARegionWhoseWitnessRemembers(t *testing.T) {
	c := newCluster(t)
	c.attend()
	c.calendar = rightCalendar
	c.restartWith(east, c.goOnFromOldDisks(east, func(c *cluster) {
		bumpEpochs(c)
		c.calendar = c.calendar.Add(-time.Hour)
	}))
	c.chooseFork(west)
	c.wantTheLaterWriteInForce()
}

// East lost power, and has taken over on a true word. It lacks an entry that West's former disks have, but that was lost before.
func TestASurvivorThatWasTrulyVouchedForDoesNotGiveWayToFormerDisks(t *testing.T) {
	newCluster(t, twoSites).putBackDisksBesideAVouchedSurvivor(0)
}

func TestASurvivorThatWasTrulyVouchedForDoesNotGiveWayToFormerDisksByTheirDates(t *testing.T) {
	c := newCluster(t, twoSites)
	c.attend()
	c.useRightCalendar()
	c.putBackDisksBesideAVouchedSurvivor(0)
}

func TestASurvivorThatWasTrulyVouchedForDoesNotGiveWayThoughTheCalendarsWentBack(t *testing.T) {
	c := newCluster(t, twoSites)
	c.attend()
	c.useRightCalendar()
	c.putBackDisksBesideAVouchedSurvivor(-time.Hour)
}

func (c *cluster) putBackDisksBesideAVouchedSurvivor(jump time.Duration) {
	c.attend()
	former := c.goOnFromOldDisks(west, func(c *cluster) {
		c.must(east, put("acme", "also", "1", ""))
		c.converge()
		c.calendar = c.calendar.Add(jump)
	})
	c.shareAWriteOfEast()
	c.kill(west)
	c.restartWith(east, c.disks(east))
	c.Run(10 * time.Second)
	c.must(east, vouch("region"))
	c.Run(10 * time.Second)
	c.must(east, confirmDown(west))
	c.awaitOwner("zenith", east)
	c.restartWith(west, former)
	c.chooseFork(east)
	c.wantTheLaterWriteInForce()
	c.wantTheWriteOfEastInForce()
}

// Both regions go back to former machines, which have not rebooted, so the later history has no epoch bump.
// It returns a region's disks from the history between, which has one.
func (c *cluster) goOnWithFormerMachines(of pb.Region) (left []*memfs.FS) {
	c.calendar = rightCalendar
	c.create("acme", east)
	c.create("zenith", west)
	var moveBack []func()
	for _, n := range slices.Concat(c.nodes[east], c.nodes[west]) {
		n.crash()
		disk, memory := n.synced(), n.watermark
		moveBack = append(moveBack, func() { n.disk, n.watermark = disk, memory })
	}
	c.kill(west)
	c.restartWith(east, c.disks(east))
	c.start(west)
	c.converge()
	left = c.disks(of)
	c.kill(east)
	c.kill(west)
	for _, move := range moveBack {
		move()
	}
	c.start(east)
	c.start(west)
	c.converge()
	c.insist(west, put("zenith", "x", "1", ""), "")
	c.shareAWriteOfEast()
	return left
}

func TestFormerMachinesThatBothRegionsWentOnWithDoNotGiveWay(t *testing.T) {
	c := newCluster(t, twoSites)
	c.attend()
	c.restartWith(east, c.goOnWithFormerMachines(east))
	c.Run(30 * time.Second)
	c.must(east, vouch("disks"))
	c.must(east, confirmDown(west))
	c.chooseFork(west)
	c.wantTheLaterWriteInForce()
	c.wantTheWriteOfEastInForce()
}

func TestFalselyVouchedFormerDisksGiveWayThoughOnlyTheyHaveAnEpochBump(t *testing.T) {
	for _, powerLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("the later history loses power: ", powerLoss), func(t *testing.T) {
			c := newCluster(t, twoSites)
			c.attend()
			left := c.goOnWithFormerMachines(west)
			if powerLoss {
				c.kill(east)
			} else {
				c.crash(east)
			}
			c.restartWith(west, left)
			c.Run(10 * time.Second)
			c.must(west, vouch("region"))
			c.Run(10 * time.Second)
			c.must(west, confirmDown(east))
			c.awaitOwner("acme", west)
			c.start(east)
			c.chooseFork(east)
			c.wantTheLaterWriteInForce()
			c.wantTheWriteOfEastInForce()
		})
	}
}

// rehearse runs copies of both regions' disks on a network of their own, while the cluster runs on. It returns East's disks from that run.
func (c *cluster) rehearse(sinceTheCopy func(*cluster)) []*memfs.FS {
	c.useRightCalendar()
	c.create("acme", east)
	c.create("zenith", west)
	c.converge()
	copies := map[pb.Region][]*memfs.FS{east: c.disks(east), west: c.disks(west)}
	sinceTheCopy(c)
	rehearsal := c.elsewhere(copies)
	rehearsal.insist(west, put("zenith", "rehearsed", "1", ""), "")
	rehearsal.converge()
	rehearsal.kill(east)
	rehearsal.kill(west)
	c.Run(rehearsal.Now() - c.Now())
	return rehearsal.disks(east)
}

func shareAWriteOfWest(c *cluster) {
	write := put("zenith", "x", "1", "")
	write.GetCommit().Both = true
	c.must(west, write)
}

// West has no entry from East that is later than the rehearsal's epoch bump.
func TestTheDisksOfARehearsalUndoNoWriteOfARegionThatNeverStopped(t *testing.T) {
	both := func(c *cluster) {
		shareAWriteOfWest(c)
		c.shareAWriteOfEast()
	}
	idleAndChangeLeaders := func(c *cluster) {
		c.Run(11 * time.Minute)
		c.kill(east)
		for _, n := range c.nodes[west] {
			n.kill()
			c.Run(3 * time.Second)
			c.startNode(west, n, n.disk)
			c.Run(3 * time.Second)
		}
	}
	for name, story := range map[string]struct{ sinceTheCopy, afterwards func(*cluster) }{
		"only West writes afterwards":     {(*cluster).shareAWriteOfEast, shareAWriteOfWest},
		"only West writes since the copy": {func(*cluster) {}, shareAWriteOfWest},
		"nobody writes afterwards":        {both, func(c *cluster) { c.Run(15 * time.Second) }},
		"the shards have long been idle":  {func(c *cluster) { both(c); c.Run(6 * time.Minute) }, idleAndChangeLeaders},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, twoSites)
			rehearsed := c.rehearse(story.sinceTheCopy)
			story.afterwards(c)
			c.putEastOn(rehearsed)
			equal(c, "the rehearsal's writes in the ledger", len(c.itemsFor("rehearsed")), 1)
		})
	}
}

func TestTheDisksOfARehearsalUndoNoWriteThoughBothRegionsRestart(t *testing.T) {
	c := newCluster(t, twoSites)
	rehearsed := c.rehearse((*cluster).shareAWriteOfEast)
	shareAWriteOfWest(c)
	c.kill(east)
	c.restartWith(west, c.disks(west))
	c.putEastOn(rehearsed)
}

func (c *cluster) putEastOn(rehearsed []*memfs.FS) {
	c.restartWith(east, rehearsed)
	c.Run(30 * time.Second)
	c.do(east, vouch("disks"))
	c.do(east, confirmDown(west))
	c.chooseFork(west)
	c.wantTheLaterWriteInForce()
}

// West never restarts as a whole. But only its leaders knew that they had met East since the rehearsal, and they stop before a command has recorded that.
func TestTheDisksOfARehearsalUndoNoWriteThoughLeadersChangeBeforeAMeetingIsRecorded(t *testing.T) {
	c := newCluster(t, twoSites)
	rehearsed := c.rehearse(func(c *cluster) {
		shareAWriteOfWest(c)
		c.shareAWriteOfEast()
		c.Run(6 * time.Minute) // so that its next command is minutes away
	})
	c.kill(east)
	for _, n := range c.nodes[west] {
		n.kill()
		c.Run(3 * time.Second)
		c.startNode(west, n, n.disk)
		c.Run(3 * time.Second)
	}
	c.putEastOn(rehearsed)
}

// The later history has more epoch bumps, since the witness remembered the lost one. But the dates are asked first.
func TestDisksThatArePutBackUndoNoLaterWriteThoughTheCalendarsWentBackBesideAWitness(t *testing.T) {
	c := newCluster(t)
	c.attend()
	c.calendar = rightCalendar
	former := c.goOnFromOldDisks(east, func(c *cluster) {
		bumpEpochs(c)
		c.calendar = c.calendar.Add(-time.Hour)
	})
	c.kill(west)
	c.restartWith(east, former)
	c.start(west)
	c.chooseFork(west)
	c.wantTheLaterWriteInForce()
}

// West has stayed up since the later write, though by the calendars the lost epoch bump came after that.
func TestDisksThatArePutBackUndoNoWriteOfARegionThatStayedUpThoughTheCalendarsWentBack(t *testing.T) {
	c := newCluster(t, twoSites)
	c.attend()
	c.calendar = rightCalendar
	c.restartWith(east, c.goOnFromOldDisks(east, func(c *cluster) {
		bumpEpochs(c)
		c.kill(east)
		c.kill(west)
		c.calendar = c.calendar.Add(-time.Hour)
	}))
	c.chooseFork(west)
	c.wantTheLaterWriteInForce()
}

// East is dead before the rehearsal begins, so West cannot have met it since the rehearsal's epoch bump.
func (c *cluster) rehearseAfterEastDied(before func(*cluster)) {
	rehearsed := c.rehearse(func(c *cluster) {
		before(c)
		shareAWriteOfWest(c)
		c.kill(east)
		c.Run(10 * time.Second)
	})
	c.restartWith(east, rehearsed)
	c.Run(30 * time.Second)
	equal(c, "that West's write is in force", c.do(west, get("zenith", "x", "")).GetError() == nil, true)
	c.do(east, vouch("disks"))
	c.do(east, confirmDown(west))
	c.chooseFork(west)
	c.wantTheLaterWriteInForce()
	equal(c, "the rehearsal's writes in the ledger", len(c.itemsFor("rehearsed")), 1)
}

func TestTheDisksOfARehearsalAfterARegionDiedUndoNoWriteOfTheOther(t *testing.T) {
	c := newCluster(t, twoSites, func(config *core.Config) { config.Shards = 1 })
	c.rehearseAfterEastDied((*cluster).shareAWriteOfEast)
	c.wantTheWriteOfEastInForce()
}

// East has written nothing in West's shard since the copy.
func TestTheDisksOfARehearsalAfterASilentRegionDiedUndoNoWriteOfTheOther(t *testing.T) {
	newCluster(t, twoSites).rehearseAfterEastDied(func(*cluster) {})
}
