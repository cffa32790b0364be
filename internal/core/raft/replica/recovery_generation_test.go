package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// vouchWithOneReplica has b go on with the third replica, on a word that is true of both disks. Only the third and a,
// which is down, have the last writes, and b has yet to be sent them.
func vouchWithOneReplica(t *testing.T) (c *cluster, a, b, third *node) {
	c, a, b, third = armed(t, 0)
	c.isolate(b)
	c.write(3)
	c.kill(c.nodes...)
	c.heal()
	c.start(b, third)
	c.wantWaiting(b, third)
	c.vouch(b, third)
	if !c.RunUntil(time.Second, func() bool {
		return b.lists[0].group.recoveryGeneration() == 1 && third.lists[0].group.recoveryGeneration() == 1
	}) {
		t.Fatal("the vouch began no recovery generation")
	}
	return c, a, b, third
}

func (c *cluster) vouch(nodes ...*node) {
	for _, n := range nodes {
		n.host.VouchDisks(everyHistory)
	}
}

func TestALeftOutReplicaKeepsTheLastCopyOfAWrite(t *testing.T) {
	for name, story := range map[string]func(c *cluster, a, third *node){
		"the other holder dies, and it returns": func(c *cluster, a, third *node) {
			c.wipe(third)
			c.start(a)
		},
		"it returns, and the other holder dies": func(c *cluster, a, third *node) {
			c.start(a)
			c.Run(5 * time.Second)
			c.wipe(third)
		},
	} {
		for ending, end := range map[string]func(c *cluster, a, b, third *node){
			"for good":           func(c *cluster, a, b, _ *node) { c.vouch(a, b) },
			"and comes back new": func(c *cluster, _, _, third *node) { c.start(third) },
		} {
			t.Run(name+", "+ending, func(t *testing.T) {
				c, a, b, third := vouchWithOneReplica(t)
				c.cut(b, third)
				story(c, a, third)
				c.Run(time.Minute)
				c.heal()
				end(c, a, b, third)
				c.write(1)
				if third.host == nil {
					c.start(third)
				}
				c.settle()
			})
		}
	}
}

// They wait for every voter that is up, so it must answer them although it belongs to no recovery generation of theirs.
func TestALeftOutReplicaDoesNotHoldUpHeirsThatRestart(t *testing.T) {
	c, a, b, third := vouchWithOneReplica(t)
	c.kill(b, third)
	c.heal()
	c.start(a, b, third)
	c.write(1)
	c.settle()
}

// The heirs wait for a, which is up, before they reassemble anything. So a must not wait for them.
func TestALeftOutReplicaJoinsHeirsThatDamageHolds(t *testing.T) {
	c := stored(t, 1)
	a, b, third := c.nodes[0], c.nodes[1], c.nodes[2]
	c.kill(a, third)
	c.wipe(b)
	for _, path := range third.files(t, folder.Store, "") {
		clear(third.file(t, path))
	}
	c.start(b, third)
	c.wantWaiting(b, third)
	c.vouch(b, third)
	c.Run(5 * time.Second)
	if g := third.lists[0].group; g.recoveryGeneration() != 1 || g.holder.held == nil {
		t.Fatalf("the third was to be held in a recovery generation\n%s", c)
	}
	c.start(a)
	c.mended()
	c.write(1)
}

// vouchFalsely has b and the third begin a recovery generation without the last writes, which only a has. a's term is the highest.
func vouchFalsely(t *testing.T) (c *cluster, a, b, third *node) {
	c, a, b, third = armed(t, 0)
	old, before := b.copyOfDisk(), len(c.history[0])
	c.isolate(third)
	for range 4 {
		c.killProcess(a, b)
		c.start(a, b)
		c.write(1)
		c.Run(time.Second)
	}
	c.kill(c.nodes...)
	c.forget(0, before)
	b.disk = old
	c.heal()
	c.start(b, third)
	c.wantWaiting(b, third)
	c.vouch(b, third)
	return c, a, b, third
}

// In the recovery generation, a's log could win an election against entries that the heirs are about to commit.
func TestALeftOutReplicaStaysOutWhileTheHeirsAreAtWork(t *testing.T) {
	c, a, b, third := vouchWithOneReplica(t)
	c.await("both to compare logs", time.Second, func() bool { return b.lists[0].group.verifier.compared && third.lists[0].group.verifier.compared })
	b.syncTime = 3 * time.Second
	c.start(a)
	c.Run(2 * time.Second)
	if g := a.lists[0].group; g.verifier.leftOutOf == nil || g.eraser.erasing || g.log.last().index == 0 {
		t.Fatalf("a was to keep its log, outside the recovery generation\n%s", c)
	}
	// b's slow disk has kept a from hearing it. Nor may a do anything once both have said that they are at work.
	g := a.lists[0].group
	for _, heir := range []*node{b, third} {
		if a.host.hearFrom(heir); !a.host.Up(heir.name) {
			t.Fatalf("a does not hear %s", heir.name)
		}
		g.verifier.reports[heir.name] = &replicapb.Report{Echo: g.verifier.nonce}
	}
	if g.historian.judgeLeftOut(); g.verifier.leftOutOf == nil || g.eraser.erasing {
		t.Fatalf("a did not wait for heirs that are at work\n%s", c)
	}
	b.syncTime = 0
	c.write(1)
	c.settle()
}

// The heirs' lineage lacks a's last Restart, so a may have acknowledged writes that they never had.
func TestALeftOutReplicaOfAnotherHistoryGivesWayAsARival(t *testing.T) {
	c, a, b, _ := armed(t, 0)
	c.write(1)
	g := a.lists[0].group
	g.verifier.reports[b.name] = &replicapb.Report{
		RecoveryGeneration: &replicapb.RecoveryGeneration{Number: g.historian.recoveryGeneration() + 1},
		Lineage:            []uint64{g.History() + 1},
	}
	g.historian.judgeLeftOut()
	if !g.eraser.erasing || !g.eraser.rival {
		t.Fatalf("that it gives way is %v, and that it does so as a rival %v", g.eraser.erasing, g.eraser.rival)
	}
}

// The leader may have committed the Restart, and more, before it died. The other heir cannot tell.
func TestALeftOutReplicaGivesWayToTheLastHeirOfANewHistory(t *testing.T) {
	c, a, leader, heir := vouchFalsely(t)
	if !c.RunUntil(5*time.Second, func() bool { return c.leader(0) != nil }) {
		t.Fatal("the heirs did not go on")
	}
	if c.leader(0).node != leader {
		leader, heir = heir, leader
	}
	c.wipe(leader)
	c.kill(heir)
	c.start(a, heir)
	if _, pending := heir.lists[0].group.historian.lineage(); len(pending) == 0 {
		t.Fatal("the heir was not to know that the Restart is committed")
	}
	c.Run(2 * time.Second)
	c.vouch(a, heir)
	c.write(1)
	c.start(leader)
	c.settle()
}

// b has compared logs with a, which has the longest, when the third goes on without a. Neither heir could ever reach b's best log.
func TestAnHeirForgetsTheFloorThatALeftOutReplicaSet(t *testing.T) {
	c, a, b, third := armed(t, 0)
	c.isolate(third)
	c.write(1)
	c.isolate(a)
	_ = a.lists[0].propose()
	c.Run(50 * time.Millisecond)
	c.kill(c.nodes...)
	c.heal()
	c.cut(a, third)
	c.start(c.nodes...)
	c.await("b to compare logs", time.Second, func() bool { return b.lists[0].group.verifier.compared })
	c.vouch(third)
	c.Run(time.Second)
	c.heal()
	c.write(1)
	c.settle()
}

func everyHistory(uint64) bool { return true }
