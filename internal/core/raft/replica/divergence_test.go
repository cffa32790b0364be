package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// summedList is a list whose replicas are compared. A test can have it misapply its next entry, or be different
// without having written anything. Either lasts until it is loaded again. It can also miscount an entry that it
// applies rightly.
type summedList struct {
	*list
	misapplied, different uint64
	miscounted            uint64
	logs                  uint64
	beforeScan            func()
}

func (l *summedList) TakeEffects() Effects {
	effects := Effects{Checksum: l.misapplied + l.miscounted, Counted: true}
	l.different += l.misapplied
	l.misapplied, l.miscounted = 0, 0
	return effects
}

func (l *summedList) ChecksumOfLogs() func(key, value []byte) (uint64, bool) {
	return func(_, _ []byte) (uint64, bool) { return l.logs, true }
}

func (l *summedList) ChecksumOf(key, value []byte) uint64 {
	if value == nil { // It is damaged.
		return xxh3.Hash(key)
	}
	return xxh3.Hash(value) + l.different
}

// Loaded follows a snapshot, which brings the leader's state.
func (l *summedList) Loaded() {
	l.different, l.logs = 0, 0
	if leader := l.cluster.leader(l.group.ID()); leader != nil {
		l.different = leader.group.state.(*summedList).different
	}
}

func (l *summedList) ChecksumOfMemory() uint64 {
	if l.beforeScan != nil {
		l.beforeScan()
	}
	return uint64(l.length)
}

func (c *cluster) summed(node string) *summedList {
	return c.node(node).lists[0].group.state.(*summedList)
}

// compared returns a group that a leads.
func compared(t *testing.T) *cluster {
	c := newCluster(t, 1, 3, 1)
	c.checksums = true
	c.start(c.nodes...)
	c.settle()
	c.write(5)
	c.Run(time.Second)
	return c
}

// upgraded returns a group that has just started on keys with no running checksum.
func upgraded(t *testing.T) *cluster {
	c := running(t, 3, 1)
	c.Run(2 * time.Minute) // for a checkpoint
	c.killProcess(c.nodes...)
	c.checksums = true
	c.start(c.nodes...)
	return c
}

// wantRebuilt demands that just these nodes find themselves diverged, in silence, and that all then agree.
func (c *cluster) wantRebuilt(want ...string) {
	c.t.Helper()
	var diverged []string
	for range 15_000 {
		c.Run(2 * time.Millisecond)
		for _, n := range c.nodes {
			g := n.lists[0].group
			if g.log.head.Diverged {
				diverged = union(diverged, []string{n.name})
			}
			if g.Doubted() && g.Current(n.m.Now()) {
				c.t.Fatalf("%s differs, and would answer", n.name)
			}
		}
	}
	slices.Sort(diverged)
	if !slices.Equal(diverged, want) {
		c.t.Fatalf("%v were rebuilt, want %v", diverged, want)
	}
	c.write(1)
	c.settle()
	if found := c.compare(); len(found.Differing)+len(found.Unread) > 0 {
		c.t.Fatalf("a comparison still finds %+v", found)
	}
}

func (c *cluster) compare() (found *Compared) {
	c.leader(0).group.Compare(func(result Compared, err error) {
		if err != nil {
			c.t.Error(err)
		}
		found = &result
	})
	c.await("a comparison", time.Minute, func() bool { return found != nil })
	return found
}

func TestAFollowerThatMisappliesAnEntryIsRebuilt(t *testing.T) {
	c := compared(t)
	c.summed("c").misapplied = 7
	c.write(1)
	c.wantRebuilt("c")
}

// Its clients have been told its outcomes.
func TestALeaderIsRightAgainstFollowersThatAgreedWithIt(t *testing.T) {
	c := compared(t)
	c.summed("a").misapplied = 7
	c.write(1)
	c.wantRebuilt("b", "c")
}

func TestALeaderThatDivergedBeforeItLedIsRebuilt(t *testing.T) {
	c := compared(t)
	c.summed("b").misapplied = 7 // The next entry is the first of its term.
	c.place(0, "b", "a", "c")
	c.await("b's lead", 5*time.Second, func() bool { return c.summed("b").status.Leading })
	c.wantRebuilt("b")
}

func TestAReplicaThatOnlyMiscountsIsNotRebuilt(t *testing.T) {
	for _, odd := range []string{"a", "c"} {
		c := compared(t)
		c.summed(odd).miscounted = 7
		c.delayScans("c", 500*time.Millisecond)
		for range 2000 { // Writes go on while the scans run.
			c.write(1)
			c.Run(time.Millisecond)
			if c.summed("b").group.Differs() || c.summed("c").group.Differs() {
				t.Fatal("an alarm would be raised")
			}
		}
		c.wantRebuilt()
		c.killProcess(c.node("c"))
		c.start(c.node("c"))
		c.await("its answers", 5*time.Second, func() bool { return c.answers("c") })
		if a, c := c.summed("a").group.applied, c.summed("c").group.applied; a.Checksum != c.Checksum {
			t.Fatalf("after a restart, they have applied %v and %v", a, c)
		}
	}
}

func TestAReplicaThatDiffersOnlyInItsLogsIsRebuilt(t *testing.T) {
	c := compared(t)
	c.summed("c").miscounted, c.summed("c").logs = 7, 7
	c.write(1)
	c.wantRebuilt("c")
}

func TestOnlyAReplicaThatHasLedSinceItAgreedMayHaveOwnWrites(t *testing.T) {
	c := compared(t)
	wantMayHaveLed := func(want string) {
		t.Helper()
		for _, n := range c.nodes {
			if only := c.summed(n.name).group.checker.onlyFollowed(); only == (n.name == want) {
				t.Fatalf("%s has only followed: %v", n.name, only)
			}
		}
	}
	wantMayHaveLed("a")
	c.kill(c.node("c"))
	c.start(c.node("c"))
	wantMayHaveLed("a")
	c.place(0, "b", "a", "c")
	c.await("b's lead", 5*time.Second, func() bool { return c.summed("b").status.Leading })
	c.Run(time.Second)
	wantMayHaveLed("b")
}

func TestTwoThatDifferWaitForTheThird(t *testing.T) {
	c := compared(t)
	c.summed("b").different = 1
	c.kill(c.node("c"))
	found := c.compare()
	if !slices.Equal(found.Differing, []string{"b"}) || !slices.Equal(found.Unread, []string{"c"}) {
		t.Fatalf("a comparison found %+v", found)
	}
	c.place(0, "b", "a", "c")
	c.Run(time.Minute)
	if b := c.summed("b").group; !b.Differs() || b.Current(c.node("b").m.Now()) || b.log.head.Diverged {
		t.Fatalf("b should neither answer, lead nor be rebuilt\n%s", c)
	}
	if c.answers("a") {
		t.Fatal("a answers, though it may be the odd one")
	}
	c.start(c.node("c"))
	c.wantRebuilt("b")
}

func TestAReplicaThatDifferedIsComparedAgainIfItComesToLead(t *testing.T) {
	c := compared(t)
	c.summed("b").different = 1
	c.isolate(c.node("c"))
	c.compare()
	c.heal()
	c.isolate(c.node("a"))
	c.await("b's lead", 10*time.Second, func() bool { return c.summed("b").group.lead != nil })
	c.wantSilence("b", 20*time.Second)
	c.kill(c.node("a"))
	c.heal()
	c.start(c.node("a"))
	c.wantRebuilt("b")
}

func TestARestartDoesNotForgetADivergence(t *testing.T) {
	c := compared(t)
	c.summed("c").misapplied = 7
	c.write(1)
	c.await("the verdict", 5*time.Second, func() bool { return c.summed("c").group.holder.held != nil })
	syncer := &c.node("c").host.syncer
	c.await("its sync", tick, func() bool { return syncer.durable >= syncer.wanted })
	c.kill(c.node("c"))
	c.start(c.node("c"))
	c.wantRebuilt("c")
}

func TestKeysOfAnEarlierReleaseAreComparedUnasked(t *testing.T) {
	for _, odd := range []string{"a", "c"} {
		c := upgraded(t)
		c.summed(odd).different = 1
		c.wantSilence(odd, 20*time.Second)
		c.wantRebuilt(odd)
	}
}

func (c *cluster) answers(node string) bool {
	l := c.summed(node)
	return l.status.Leading || l.group.Current(c.node(node).m.Now())
}

// wantSilence demands that a replica answers nobody for so long, or until it has found itself diverged.
func (c *cluster) wantSilence(node string, limit time.Duration) {
	c.t.Helper()
	for ; limit > 0 && !c.summed(node).group.log.head.Diverged; limit -= time.Millisecond {
		c.Run(time.Millisecond)
		if c.answers(node) {
			c.t.Fatalf("%s is the odd one, and would answer", node)
		}
	}
}

func TestAFollowerThatMisappliedAnEntryAndIsThenElectedAnswersNobody(t *testing.T) {
	c := compared(t)
	c.compare()
	c.isolate(c.node("c"))
	c.summed("b").misapplied = 7
	c.write(1)
	c.await("b's doubt", time.Second, c.summed("b").group.Doubted)
	c.heal()
	c.isolate(c.node("a"))
	c.wantSilence("b", 20*time.Second)
	c.heal()
	c.wantRebuilt("b")
}

// everyComparison yields the parts of three voters, of which the first has proposed it. Each has one of three running
// checksums and one of three states.
func everyComparison(yield func([]*replicapb.Comparison) bool) {
	for n := range 27 * 27 * 4 {
		pick := func(choices int) (choice uint64) {
			choice, n = uint64(n%choices), n/choices
			return choice + 1
		}
		var parts []*replicapb.Comparison
		for i := range 3 {
			parts = append(parts, &replicapb.Comparison{
				Running: pick(3), Keys: pick(3), Proposed: i == 0, Agreed: i != 0 && pick(2) == 1,
			})
		}
		if !yield(parts) {
			return
		}
	}
}

// condemnedAmong counts those that find themselves diverged.
func condemnedAmong(parts []*replicapb.Comparison) (condemned int) {
	for _, own := range parts {
		var others []*replicapb.Comparison
		for _, other := range parts {
			if other != own {
				others = append(others, reconciled(own, other))
			}
		}
		if hasDiverged(own, others) {
			condemned++
		}
	}
	return condemned
}

func TestAComparisonCondemnsSomeThatDifferAndNeverAll(t *testing.T) {
	for parts := range everyComparison {
		same := parts[0].Keys == parts[1].Keys && parts[0].Keys == parts[2].Keys
		// Two with one state first settle on one running checksum, and are then judged again.
		for _, pair := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
			if condemned := condemnedAmong(parts); condemned == 3 || same && condemned != 0 {
				t.Fatalf("%d of these have diverged: %v", condemned, parts)
			}
			if model, other := parts[pair[0]], parts[pair[1]]; model.Keys == other.Keys {
				other.Running = model.Running
			}
		}
		if condemned := condemnedAmong(parts); condemned == 3 || same != (condemned == 0) {
			t.Fatalf("%d of these have diverged: %v", condemned, parts)
		}
	}
}

func TestAComparisonEndsThoughAScanHangs(t *testing.T) {
	c := compared(t)
	c.Run(2 * time.Minute) // Nothing is left to write.
	c.hangScans("c")
	if found := c.compare(); !slices.Equal(found.Unread, []string{"c"}) {
		t.Fatalf("a comparison found %+v", found)
	}
	c.summed("c").beforeScan = nil
	c.wantRebuilt()
}

func TestANodesScansTakeTurns(t *testing.T) {
	c := newCluster(t, 1, 3, 8)
	c.checksums = true
	c.start(c.nodes...)
	c.settle()
	n, ended := c.node("c"), 0
	n.m.Slowness = 20 * time.Millisecond
	for id := range GroupID(8) {
		c.leader(id).group.Compare(func(Compared, error) { ended++ })
	}
	c.await("the comparisons", time.Minute, func() bool {
		reading := 0
		for _, l := range n.lists {
			if s := l.group.checker.scan; s != nil && s.reading {
				reading++
			}
		}
		if reading > 1 {
			t.Fatalf("%d scans have a worker each", reading)
		}
		return ended == 8
	})
}

// Each node chooses the length of its turns by its own load.
func TestAScanFindsTheSameInShortTurnsAndInLong(t *testing.T) {
	c := compared(t)
	g := c.leader(0).group
	view := g.keys.Snapshot()
	defer view.Close()
	scan := func(stepBytes int) (checksum uint64, turns int) {
		s := &keyScan{state: c.summed("a"), view: view, next: g.id.Prefix(), end: g.id.prefixEnd()}
		for ; s.next != nil; turns++ {
			if err := s.step(stepBytes); err != nil {
				t.Fatal(err)
			}
		}
		return s.checksum, turns
	}
	whole, one := scan(restlessStepBytes)
	if pieced, many := scan(1); pieced != whole || one != 1 || many < 5 {
		t.Errorf("it found %x in %d turns, and %x in %d", whole, one, pieced, many)
	}
}

func TestTwoReplicasOfAnEarlierReleaseBackEachOther(t *testing.T) {
	c := upgraded(t)
	c.summed("c").beforeScan = func() { c.isolate(c.node("c")) }
	c.await("their answers", 5*time.Second, func() bool { return c.answers("a") && c.answers("b") })
	c.heal()
	c.killProcess(c.node("c"))
	c.start(c.node("c"))
	c.await("the third's answers", 15*time.Second, func() bool { return c.answers("c") })
}

func (c *cluster) hangScans(node string) { c.delayScans(node, time.Hour) }

func (c *cluster) delayScans(node string, by time.Duration) {
	c.summed(node).beforeScan = func() {
		n := c.node(node)
		n.syncTime = by
		n.m.Soon(func() { n.syncTime = 0 })
	}
}

func TestNoLeaderHandsOverToAReplicaThatIsYetToBeCompared(t *testing.T) {
	c := upgraded(t)
	c.hangScans("c")
	c.await("a's answers", 5*time.Second, func() bool { return c.answers("a") })
	c.place(0, "c", "a", "b")
	c.Run(10 * time.Second)
	if !c.summed("a").status.Leading {
		t.Fatalf("a has handed over\n%s", c)
	}
}

// upgradedWithDamage is upgraded, with one value damaged on some nodes. The logs no longer have it.
func upgradedWithDamage(t *testing.T, damaged ...string) *cluster {
	c := stored(t, 1)
	c.tolerant = true
	c.killProcess(c.nodes...)
	for _, node := range damaged {
		c.spoilValue(c.node(node), folder.Store, 0, c.large(0)[0])
		c.node(node).spoil(folder.Log, c.history[0][c.large(0)[0]])
	}
	c.checksums = true
	c.start(c.nodes...)
	return c
}

func TestAScanThatIsGivenUpBacksNobody(t *testing.T) {
	for _, hanging := range [][]string{{"c"}, {"a", "b"}} {
		c := upgraded(t)
		c.summed("c").different = 1
		for _, node := range hanging {
			c.hangScans(node)
		}
		c.wantSilence("c", 40*time.Second)
	}
}

func TestAScanThatMeetsDamageBacksOnlyAReplicaLikeItsOwn(t *testing.T) {
	for name, damaged := range map[string][]string{"mended": {"b"}, "lost": {"a", "b", "c"}} {
		withoutC := func(t *testing.T) *cluster {
			c := upgradedWithDamage(t, damaged...)
			c.kill(c.node("c"))
			return c
		}
		t.Run(name+", alike", func(t *testing.T) {
			c := withoutC(t)
			c.await("their answers", 20*time.Second, func() bool { return c.answers("a") && c.answers("b") })
		})
		t.Run(name+", different", func(t *testing.T) {
			c := withoutC(t)
			c.summed("a").different = 1
			c.wantSilence("a", 20*time.Second)
		})
	}
}

func TestAReplicaThatDiffersIsFoundThoughAValueIsLost(t *testing.T) {
	for _, odd := range []string{"a", "b", "c"} {
		t.Run(odd, func(t *testing.T) {
			c := upgradedWithDamage(t, "a", "b", "c")
			c.await("their answers", 20*time.Second, func() bool { return c.answers("a") && c.answers("b") && c.answers("c") })
			c.summed(odd).different = 1
			c.leader(0).group.Compare(func(Compared, error) {})
			c.await("its silence", 20*time.Second, func() bool { return !c.answers(odd) })
			c.await("its rebuilding", time.Minute, func() bool { return c.summed(odd).different == 0 && c.answers(odd) })
			c.await("their answers", 20*time.Second, func() bool { return c.answers("a") && c.answers("b") && c.answers("c") })
		})
	}
}
