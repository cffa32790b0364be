package replica

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// armed returns a group of three whose watermarks are armed. If vouchAfter is set, all have the standing word.
func armed(t *testing.T, vouchAfter time.Duration) (c *cluster, a, b, third *node) {
	c = newCluster(t, 1, 3, 1)
	c.vouchAfter = vouchAfter
	c.start(c.nodes...)
	c.write(5)
	c.settle()
	c.Run(time.Second)
	return c, c.nodes[0], c.nodes[1], c.nodes[2]
}

func (c *cluster) wantLossy(want int) {
	c.t.Helper()
	if got := len(c.leader(0).group.applied.Lineage) - 1; got != want {
		c.t.Fatalf("%d Restarts since the founding may have lost entries, want %d", got, want)
	}
}

func TestAProvedReplicaRestartsWhileAVoterIsGone(t *testing.T) {
	c, a, b, _ := armed(t, 0)
	c.kill(a)
	c.write(3)
	c.killProcess(b)
	c.start(b)
	c.write(3)
	c.wantRestarts(true, true)
	c.wantLossy(1) // the third may have slept through a run of b's on another machine
}

// b is gone for good, and a, which group 0 now depends on, is given its replica of group 1.
func TestANodeRestartsAtAnyMomentOfReplacingAVoterThatIsGone(t *testing.T) {
	for after := time.Duration(0); after < 500*time.Millisecond; after += 10 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			c := running(t, 4, 2)
			c.Run(time.Second)
			c.kill(c.node("b"))
			c.write(3)
			c.place(1, "c", "d", "a")
			c.Run(after)
			c.killProcess(c.node("a"))
			c.start(c.node("a"))
			c.place(0, "a", "c", "d")
			c.settle()
			c.write(1)
		})
	}
}

// An emptied node arms its watermark before it is told of the group. That proves nothing of the writes that it had.
func TestAReplicaThatHasNotCaughtUpIsNotProvedByItsNode(t *testing.T) {
	c, a, b, third := armed(t, 0)
	c.cut(a, third)
	c.write(3)
	c.wipe(b)
	c.withheld = true
	c.start(b)
	c.Run(time.Second)
	c.withheld = false
	c.tell(b, 0)
	c.await("b to compare logs", time.Second, func() bool { return b.lists[0] != nil && b.lists[0].group.verifier.compared })
	c.kill(a)
	c.Run(100 * time.Millisecond)
	c.killProcess(b)
	c.heal()
	c.start(b)
	c.wantWaiting(b, third)
	c.start(a)
	c.write(1)
	c.settle()
}

func TestTwoProvedReplicasGoOnWithoutTheThird(t *testing.T) {
	c, a, b, third := armed(t, 0)
	c.isolate(third)
	c.write(3)
	c.killProcess(c.nodes...)
	c.heal()
	c.start(b, third)
	c.write(3)
	c.wantLossy(1) // b may have run elsewhere meanwhile, and gone on with a
	c.start(a)
	c.settle()
}

func TestALatecomerToARestartOfAllCostsNoPossibleLoss(t *testing.T) {
	c, a, b, third := armed(t, 0)
	c.killProcess(c.nodes...)
	c.start(b, third)
	c.Run(2 * time.Second)
	c.start(a)
	c.write(3)
	c.wantLossy(0)
}

func TestALatecomerToARestartOfTwoCostsNoPossibleLoss(t *testing.T) {
	c, a, b, _ := armed(t, 0)
	c.killProcess(a, b)
	c.Run(5 * time.Second)
	c.start(b)
	c.Run(2 * time.Second)

	// Nothing was forgotten, so the latecomer is only behind, and keeps what it has.
	c.start(a)
	kept := a.lists[0]
	c.write(3)
	c.settle()
	c.wantLossy(0)
	if a.lists[0] != kept {
		t.Fatal("the replica that came late was erased")
	}
}

func TestProvedReplicasGoOnWithoutAVoterThatReportedAndDied(t *testing.T) {
	c, a, b, third := armed(t, 0)
	c.isolate(a)
	_ = a.lists[0].propose()
	c.Run(50 * time.Millisecond)
	c.killProcess(c.nodes...)
	c.heal()
	c.start(c.nodes...)
	c.await("both to take a's log as their floor", time.Second, func() bool {
		return b.lists[0].group.verifier.compared && third.lists[0].group.verifier.compared
	})
	c.kill(a)
	if g := b.lists[0].group; !g.log.last().before(g.verifier.bestLog) {
		t.Fatal("b was to be below its floor")
	}
	c.write(3)
}

// Only a and b had the last writes. Whatever the third has proved about itself, it cannot stand in for them.
func TestOneProvedReplicaIsNotEnough(t *testing.T) {
	for name, spoil := range map[string]func(c *cluster, b *node, old *memfs.FS){
		"an old disk":                 func(_ *cluster, b *node, old *memfs.FS) { b.disk = old },
		"an old disk, after a reboot": func(c *cluster, b *node, old *memfs.FS) { c.kill(b); b.disk = old },
		"an old disk, started twice after a reboot": func(c *cluster, b *node, old *memfs.FS) {
			c.kill(b)
			b.disk = old
			c.start(b)
			c.Run(2 * time.Second)
			c.killProcess(b)
		},
		"an old disk, started twice": func(c *cluster, b *node, old *memfs.FS) {
			b.disk = old
			c.start(b)
			c.Run(2 * time.Second)
			c.killProcess(b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, a, b, third := armed(t, 0)
			old := b.copyOfDisk()
			c.isolate(third)
			c.write(3)
			c.killProcess(c.nodes...)
			c.heal()
			spoil(c, b, old)
			c.start(b, third)
			c.wantWaiting(b, third)
			c.start(a)
			c.write(1)
			c.settle()
		})
	}
}

func TestAStandingWordGoesOnAfterAPowerLossAndSaysSo(t *testing.T) {
	c, a, b, third := armed(t, 12*time.Second)
	c.isolate(third)
	c.write(3)
	c.kill(c.nodes...)
	c.heal()
	c.start(b, third)
	c.wantWaiting(b, third)
	c.write(3)
	c.wantLossy(1)
	c.start(a)
	c.settle()
}

// The word says that no disk is old. It does not say that none is empty.
func TestAStandingWordDoesNotCoverAnEmptiedDisk(t *testing.T) {
	c, a, b, third := armed(t, 2*time.Second)
	c.isolate(third)
	c.write(3)
	c.kill(a)
	c.wipe(b)
	c.heal()
	for range 2 {
		c.start(b)
		c.wantWaiting(b)
		c.kill(b)
	}
	c.start(a, b)
	c.write(1)
	c.settle()
}

// A false word may cost the writes that only a and b's lost disk had. It must not cost those that b and c acknowledge
// afterwards, although a has stayed up, has a longer log, and has been through terms that b has forgotten.
func TestAVoterThatStayedUpYieldsToThoseThatWentOnWithoutIt(t *testing.T) {
	for name, story := range map[string]struct {
		paused, wiped, rebooted bool
		before, after           int // writes
	}{
		"it was cut off":                           {before: 3, after: 3},
		"it was paused as leader":                  {paused: true, before: 3, after: 60},
		"its log is trimmed past theirs":           {before: 200, after: 3},
		"one of the two loses its disk":            {wiped: true, before: 3, after: 3},
		"it had gone on without c":                 {rebooted: true, before: 3, after: 60},
		"it had gone on without c, and was paused": {rebooted: true, paused: true, before: 3, after: 60},
	} {
		t.Run(name, func(t *testing.T) {
			c, a, b, third := armed(t, 2*time.Second)
			old, kept := b.copyOfDisk(), len(c.history[0])
			c.kill(third)
			for range 5 {
				if story.rebooted {
					c.kill(a, b)
					c.start(b, a)
				} else { // an election, and no Restart
					c.isolate(a)
					c.Run(5 * time.Second)
					c.heal()
				}
				c.write(story.before)
				c.Run(2 * time.Second)
			}
			if c.isolate(a); story.paused {
				_ = a.lists[0].propose()
				a.m.Pause()
			}
			c.kill(b)
			b.disk, c.mayForget = old, true
			c.forget(0, kept)
			c.start(b, third)
			c.await("b and c to go on", 10*time.Second, func() bool { return b.lists[0].status.Leading })
			for range story.after {
				_ = b.lists[0].propose()
				c.Run(10 * time.Millisecond)
			}
			c.Run(time.Second)
			want, _ := b.lists[0].read()

			if story.wiped {
				c.wipe(third)
				c.start(third)
			}
			c.heal()
			a.m.Resume()
			c.settle()
			if got := c.history[0]; len(want) <= kept+story.after || len(got) < len(want) || !slices.Equal(got[:len(want)], want) {
				t.Fatalf("the group has lost some of the %d values that b and c had\n%s", len(want), c)
			}
		})
	}
}

func TestAStandingWordDoesNotCoverADiskThatTheWatermarkShowsToBeOld(t *testing.T) {
	c, a, b, third := armed(t, 2*time.Second)
	old := b.copyOfDisk()
	c.isolate(third)
	c.write(3)
	c.kill(a)
	c.killProcess(b)
	c.heal()
	b.disk = old
	for range 2 {
		c.start(b)
		c.wantWaiting(b)
		c.kill(b)
	}
	c.start(a, b)
	c.write(1)
	c.settle()
}

// Only a and b had the last writes. b finds a gap among them, and further damage then makes that look like the end of its log.
func TestAStandingWordDoesNotCoverALogThatOnceHadAGap(t *testing.T) {
	c, a, b, third := armed(t, 2*time.Second)
	c.isolate(third)
	c.write(1)
	store, log := b.host.logs, b.lists[0].group.log
	gap := log.slot(log.last().index).At
	c.write(2)
	end := store.Written()
	c.kill(c.nodes...)
	c.heal()

	b.file(t, store.Path(gap.Segment))[gap.Offset+gap.Size-1] ^= 1
	c.start(b)
	c.Run(time.Second)
	if b.host.logs.AtOpen.LastGap == 0 {
		t.Fatal("b was to find a gap")
	}
	c.kill(b)
	clear(b.file(t, store.Path(gap.Segment))[gap.Offset:])
	for later := gap.Segment + 1; later <= end.Segment; later++ {
		clear(b.file(t, store.Path(later)))
	}

	c.start(b, third)
	c.wantWaiting(b, third)
	c.start(a)
	c.write(1)
	c.settle()
}

// withRivals has a and b go on without c, and then b, on an old disk, go on with c. One of the two histories has to go.
func withRivals(t *testing.T) (c *cluster, a *node) { return withRivalsAfter(t, (*cluster).kill) }

// withRivalsAfter says how a is stopped.
func withRivalsAfter(t *testing.T, stop func(*cluster, ...*node)) (c *cluster, a *node) {
	c, a, b, third := armed(t, 2*time.Second)
	c.Calendar = b.m.Wall() // so that a disk's later ID is the higher one
	old := b.copyOfDisk()
	c.kill(c.nodes...)
	c.start(a, b)
	c.write(3)
	c.Run(time.Second)
	stop(c, a)
	c.kill(b)
	b.disk, c.mayForget = old, true
	c.start(b, third)
	c.await("b and c to go on", 10*time.Second, func() bool { return c.leader(0) != nil })
	return c, a
}

func TestErasingARivalHistoryReportsALoss(t *testing.T) {
	c, a := withRivals(t)
	c.start(a)
	c.settle()
	c.wantLossy(2)
}

// a is erased for having missed a Restart. It acknowledged nothing after that, so it has forgotten nothing that counts.
func TestAStandingWordCoversAReplicaThatWasErasedForComingLate(t *testing.T) {
	for name, writes := range map[string]int{"with only a log": 1, "with a checkpoint": 300} {
		t.Run(name, func(t *testing.T) {
			c, a, b, third := armed(t, 2*time.Second)
			c.write(writes)
			c.kill(c.nodes...)
			c.start(b, third)
			c.write(3)
			c.Run(time.Second)
			c.kill(b, third)
			c.start(a, third)
			c.write(1)
			c.start(b)
			c.settle()
		})
	}
}

// a has lost entries, and for all that it knows they included that Restart, and writes that only b shared with it.
func TestComingLateDoesNotMakeUpForHavingLostEntries(t *testing.T) {
	c, a, b, third := armed(t, 2*time.Second)
	c.isolate(a)
	a.lists[0].group.holder.distrustLog()
	a.lists[0].group.log.saveHead()
	a.host.syncer.request()
	c.Run(time.Second)
	c.kill(c.nodes...)
	c.heal()
	c.start(b, third)
	c.write(3)
	c.Run(time.Second)
	c.kill(b)
	c.start(a)
	c.wantWaiting(a)
	c.start(b)
	c.settle()
}

// The power fails at each moment from the rival's return until the report is committed.
func TestARivalHistoryIsReportedThoughItsNodeCrashes(t *testing.T) {
	for lives, reported := time.Millisecond, false; !reported; lives += 1 + lives/8 {
		c, a := withRivals(t)
		c.start(a)
		c.Run(lives)
		reported = a.host.Ready()
		c.kill(a)
		c.start(a)
		c.settle()
		if lineage := c.leader(0).group.applied.Lineage; len(lineage) < 3 || reported && len(lineage) > 3 {
			t.Fatalf("after a crash at %v, the group has reported %d losses, want 2", lives, len(lineage)-1)
		}
	}
}

// The rival stays up, so it does not compare logs, and may first hear of the other history in any message.
func TestARivalHistoryThatStayedUpIsReported(t *testing.T) {
	for offset := range 20 {
		c, a, b, third := armed(t, 2*time.Second)
		old := b.copyOfDisk()
		c.kill(c.nodes...)
		c.start(a, b)
		c.write(3)
		c.isolate(a)
		c.kill(b)
		b.disk, c.mayForget = old, true
		c.start(b, third)
		c.await("b and c to go on", 10*time.Second, func() bool { return b.lists[0].status.Leading })
		if term := b.lists[0].status.RaftTerm; term == a.lists[0].status.RaftTerm {
			t.Fatalf("both histories are in term %d, where Raft takes them for one", term)
		}
		c.Run(time.Duration(offset) * 17 * time.Millisecond)
		c.heal()
		c.settle()
		c.wantLossy(2)
	}
}

// a wakes as the leader of a term above b's and c's. That they have not passed its term does not show that it has no successor.
func TestARivalThatWakesIsNotCurrent(t *testing.T) {
	c, a, b, third := armed(t, 2*time.Second)
	old := b.copyOfDisk()
	c.kill(third)
	for range 3 {
		c.kill(a, b)
		c.start(a, b)
		c.write(3)
	}
	c.await("a to lead", 30*time.Second, func() bool { return a.lists[0].status.Leading })
	c.isolate(a)
	a.m.Pause()
	c.kill(b)
	b.disk, c.mayForget = old, true
	c.start(b, third)
	c.Run(10 * time.Second)
	rival := a.lists[0].group
	c.heal()
	a.m.Resume()
	c.await("a to be erased", 10*time.Second, func() bool {
		if rival.Current(a.m.Now()) {
			t.Fatalf("a would serve reads from a history that the group has left\n%s", c)
		}
		return rival.eraser.erasing
	})
}

// The second history is begun by a vouch, so the rival is of an earlier recovery generation.
func TestARivalHistoryThatAVouchLeftOutIsReported(t *testing.T) {
	c, a, b, third := armed(t, 2*time.Second)
	c.kill(c.nodes...)
	c.start(a, b)
	c.write(3)
	c.kill(a)
	c.wipe(b)
	c.mayForget = true
	c.start(b, third)
	b.host.VouchDisks(everyHistory)
	c.await("b and c to go on", 10*time.Second, func() bool { return c.leader(0) != nil })
	c.start(a)
	c.settle()
	c.wantLossy(2)
}

// b and c restart on proved disks as the rival returns, and commit a Restart that reports no loss before they hear of its suspected loss.
func TestAnotherRestartDoesNotStandInForTheReportOfARivalHistory(t *testing.T) {
	c, a := withRivalsAfter(t, (*cluster).killProcess)
	_ = c.leader(0).propose()
	c.Run(time.Second)
	c.killProcess(c.nodes[1:]...)
	// Both must have a's report from before it erases itself, so the first of them to get that tells a nothing more.
	compared := func(name string) bool { l := c.node(name).lists[0]; return l != nil && l.group.verifier.compared }
	blocked := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool {
		return blocked(from, to) || to.Address == "a" && compared(from.Address) && compared("b") != compared("c")
	}
	c.start(c.nodes...)
	c.await("a's suspected loss", time.Second, func() bool {
		l := a.lists[0]
		return l != nil && l.group.log.head.Forked && l.group.verifier.suspectedLoss.lossy
	})
	c.isolate(a)
	c.await("b and c to settle that term", 10*time.Second, func() bool {
		l := c.leader(0)
		return l != nil && l.group.applied.RestartTerm >= a.lists[0].group.verifier.suspectedLoss.term
	})
	c.wantLossy(1)
	c.heal()
	c.settle()
	c.wantLossy(2)
}

func TestOnlyALaterRestartIDListsTheForkOfAReplicaThatHasMovedAway(t *testing.T) {
	_, a, _, _ := armed(t, 0)
	g := a.lists[0].group
	g.log.head.Forked = true
	for _, step := range []struct {
		leader string
		ids    []uint64
		listed bool
		asleep bool
	}{
		{"one that slept through the last Restart", []uint64{1}, false, true},
		{"the first that is known to lead", []uint64{1, 2}, false, false},
		{"one from before the last Restart", []uint64{1}, false, false},
		{"one of another history", []uint64{7}, false, false},
		{"the same, after a further Restart", []uint64{7, 8}, true, false},
	} {
		if listed := g.historian.forkIsListed(&replicapb.Report{Lineage: step.ids, MayBeReplaced: step.asleep}); listed != step.listed {
			t.Fatalf("after the report of %s, that the fork is listed is %v", step.leader, listed)
		}
	}
}

// A leader that is cut off cannot show that it has no successor, whatever the roll calls from before the fork have shown.
func TestALeaderAnswersForAForkOnlyAfterARollCall(t *testing.T) {
	c, _, _, _ := armed(t, 0)
	leader := c.leader(0).group
	hear := func(nonce uint64) {
		r := &replicapb.Report{Forked: true, Nonce: nonce}
		leader.verifier.reports["moved"] = r
		leader.historian.hearOfFork("moved", r)
	}
	want := func(when string, led bool) {
		t.Helper()
		if leader.lead == nil || leader.historian.ledSinceFork("moved") != led {
			t.Fatalf("%s, that it has led since the fork is not %v\n%s", when, led, c)
		}
	}
	want("before any report", false)
	hear(1)
	want("at the report", false)
	c.Run(100 * time.Millisecond)
	want("after a roll call", true)

	c.isolate(c.node(leader.host.name))
	c.Run(20 * time.Millisecond)
	hear(2)
	c.Run(100 * time.Millisecond)
	want("cut off from before a later fork", false)
}

// The watermark is the only evidence that the disk is old, so it must not be cleared before the log says so too.
func TestAnOldDiskIsRememberedThoughItsProcessDiesAtOnce(t *testing.T) {
	for name, kill := range map[string]func(*cluster, ...*node){"a crash": (*cluster).killProcess, "a power loss": (*cluster).kill} {
		t.Run(name, func(t *testing.T) {
			c, a, b, third := armed(t, 2*time.Second)
			old := b.copyOfDisk()
			c.isolate(third)
			c.write(3)
			c.kill(a)
			c.killProcess(b)
			c.heal()
			b.disk = old
			c.start(b)
			kill(c, b)
			c.start(b)
			c.wantWaiting(b)
			c.start(a)
			c.write(1)
			c.settle()
		})
	}
}

// Every disk is current. However long the third has been away, a must see that its own history continues the third's.
func TestAVoterThatMissedManyRestartsDoesNotReplaceThoseThatDidNot(t *testing.T) {
	for restarts := 8; restarts < 24; restarts++ {
		c, a, b, third := armed(t, time.Second)
		for range restarts {
			c.kill(c.nodes...)
			c.start(a, b)
			c.write(1)
		}
		c.Run(time.Second)
		c.kill(a, b)
		c.start(a, third)
		c.Run(10 * time.Second)
		c.wipe(b)
		c.start(b)
		c.write(1)
		c.settle()
	}
}

func TestAGroupIsFoundedAgainWithoutAFounderThatDiedBeforeItLed(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.start(c.nodes...)
	compared := func(name string) bool {
		l := c.node(name).lists[0]
		return l != nil && l.group.verifier.compared
	}
	c.await("b and c to compare logs", time.Second, func() bool { return compared("b") && compared("c") })
	c.kill(c.node("a"))
	c.place(0, "b", "c")
	c.settle()
	c.write(1)
}

// In a whole restart either doubt makes the Restart Lossy, and so hides the want of the other.
func TestOnlyProofRulesOutALossOrASuccessor(t *testing.T) {
	_, a, _, _ := armed(t, 2*time.Second)
	vf, voters := a.lists[0].group.verifier, []string{"a", "b", "c"}
	vf.compared = false
	for disks, r := range map[string]*replicapb.Report{
		"proved":   {Intact: true},
		"presumed": {PresumedIntact: true},
		"empty":    {},
	} {
		r.Echo, r.RecoveryGeneration = vf.nonce, vf.log.head.RecoveryGeneration
		vf.reports["b"], vf.reports["c"] = r, r
		lost, succeeded := vf.mayHaveLost(voters), vf.mayHaveHadSuccessor(voters)
		if lost == r.Intact || succeeded == r.Intact {
			t.Errorf("the other disks are %s, and it suspects a loss: %v, a successor: %v", disks, lost, succeeded)
		}
	}
}

// a may itself have been cut off, and be about to hear c too.
func TestAStandingWordSparesNoVoterAsAnotherIsFirstHeard(t *testing.T) {
	c, a, _, silent := armed(t, 2*time.Second)
	c.kill(silent)
	c.Run(2 * time.Second)
	vf := a.lists[0].group.verifier
	vf.reports["b"] = &replicapb.Report{
		Echo: vf.nonce, RecoveryGeneration: vf.log.head.RecoveryGeneration, PresumedIntact: true,
	}
	for heardFor, want := range map[ticks]bool{latecomersWait - 1: false, latecomersWait: true} {
		a.host.hear(c.node("b").m.Self(), &replicapb.NodeHeartbeat{Farewell: true})
		a.host.hearFrom(c.node("b"))
		a.host.now += heardFor
		if spared := vf.canSpare("c", []string{"a", "b", "c"}); spared != want {
			t.Errorf("b has been heard for %d ticks, and that c is spared is %v", heardFor, spared)
		}
	}
}
