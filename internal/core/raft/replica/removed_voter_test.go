package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// removeUnannounced moves the group from c to d. Only a and c hear that the removal of c is committed.
func removeUnannounced(t *testing.T, beforeTheRemoval func(*cluster)) *cluster {
	c := running(t, 4, 1)
	c.Run(2 * time.Second)
	c.slowSyncs(c.nodes...)
	c.place(0, "a", "b", "d")
	c.awaitMembership(3)
	beforeTheRemoval(c)
	c.Run(5 * time.Millisecond)
	mend := c.drop(func(to string, topic machine.Topic, _ []byte) bool {
		return topic == machine.TopicRaft && (to == "b" || to == "d")
	})
	c.awaitVoters(c.node("c"), 3)
	c.Run(200 * time.Millisecond)
	c.killProcess(c.nodes...)
	mend()
	return c
}

// Bug 1081. c knows that it is no voter, so it never compares logs, and never votes.
func TestARemovedReplicaThatRestartsDoesNotStrandTheOthers(t *testing.T) {
	t.Run("processes", func(t *testing.T) {
		c := removeUnannounced(t, func(*cluster) {})
		c.start(c.nodes[1:]...)
		c.write(1)
	})
	t.Run("machines", func(t *testing.T) {
		c := removeUnannounced(t, func(*cluster) {})
		left := c.nodes[1:]
		c.start(left...)
		c.kill(left...)
		c.start(left...)
		c.Run(5 * time.Second)
		c.vouch(left...)
		for _, heir := range []string{"b", "d"} { // each begins the generation before it hears that the other has
			c.node(heir).lists[0].group.verifier.compare()
		}
		c.killProcess(c.node("c")) // It forgets that they had yet to compare logs, and so stays out.
		c.start(c.node("c"))
		c.write(1)
	})
	// Only c has its removal, so no word helps.
	t.Run("old disks, and a replaced", func(t *testing.T) {
		var put func()
		c := removeUnannounced(t, func(c *cluster) {
			b, d := c.node("b").copyOfDisk(), c.node("d").copyOfDisk()
			put = func() { c.node("b").disk, c.node("d").disk = b, d }
		})
		left := c.nodes[1:]
		put()
		c.start(left...)
		c.Run(5 * time.Second)
		c.vouch(left...)
		c.Run(5 * time.Second)
		c.wipe(c.node("a"))
		c.start(c.node("a"))
		c.write(1)
	})
}

func TestOnlyTheSameEntryOfTheSameHistoryShowsACommit(t *testing.T) {
	c := removeUnannounced(t, func(*cluster) {})
	c.isolate(c.node("c"))
	c.start(c.node("b"), c.node("c"))
	c.Run(time.Second)
	b, removed := c.node("b").lists[0].group, c.node("c").lists[0].group
	shows := func(alter func(*replicapb.Report)) bool {
		r := removed.verifier.report().CloneVT()
		alter(r)
		return b.memberKeeper.commitShownBy(r) > b.log.head.Commit
	}
	if !shows(func(*replicapb.Report) {}) {
		t.Fatal("c's own report shows nothing")
	}
	for name, alter := range map[string]func(*replicapb.Report){
		"other voters":       func(r *replicapb.Report) { r.Membership.Voters[0] = "c" },
		"another term":       func(r *replicapb.Report) { r.Membership.Term++ },
		"an earlier history": func(r *replicapb.Report) { r.Lineage = nil },
		"a later history":    func(r *replicapb.Report) { r.Lineage = append(r.Lineage, 7) },
	} {
		if shows(alter) {
			t.Errorf("a report with %s shows a commit", name)
		}
	}
	b.log.restarts = append(b.log.restarts, loggedRestart{index: b.log.head.Commit + 1, restartID: 7})
	if shows(func(*replicapb.Report) {}) {
		t.Error("a report shows a commit beyond a Restart that it lacks")
	}
}

func TestHalfOfTheVotersPresumeARemovalOnlyOnAWordAndWithTheBestLog(t *testing.T) {
	for name, doubt := range map[string]func(b *Group, ofD *replicapb.Report){
		"":                func(*Group, *replicapb.Report) {},
		"no word":         func(b *Group, _ *replicapb.Report) { b.host.disksWord.until = 0 },
		"a later term":    func(_ *Group, r *replicapb.Report) { r.Term++ },
		"a longer log":    func(b *Group, r *replicapb.Report) { r.LastIndex = b.log.last().index + 1 },
		"another history": func(_ *Group, r *replicapb.Report) { r.Lineage = append(r.Lineage, 7) },
	} {
		c := removeUnannounced(t, func(*cluster) {})
		c.start(c.node("b"), c.node("d"))
		c.Run(5 * time.Second)
		b := c.node("b").lists[0].group
		b.host.VouchDisks(func(uint64) bool { return true })
		doubt(b, b.verifier.answer("d"))
		b.memberKeeper.presumeRemoval()
		if voters := b.describe().Voters; (len(voters) == 3) != (name == "") {
			t.Errorf("with the doubt %q, b counts %v", name, voters)
		}
	}
}

// The two that were taken for gone return at any moment after the word.
func TestAPresumedRemovalLosesNothingIfTheOthersReturn(t *testing.T) {
	for after := time.Duration(0); after < 3*time.Second; after = 2*after + 5*time.Millisecond {
		c := removeUnannounced(t, func(*cluster) {})
		left := []*node{c.node("b"), c.node("d")}
		c.start(left...)
		c.Run(5 * time.Second)
		c.vouch(left...)
		c.Run(after)
		if after > time.Second {
			c.write(1)
		}
		c.start(c.node("a"), c.node("c"))
		c.write(1)
		c.settle()
	}
}
