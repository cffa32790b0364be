package splits

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestASplitIsFinishedThoughALeaderDiesForGood(t *testing.T) {
	moments := map[string]func(*shard.Shard) bool{
		"as it is ordered":  func(*shard.Shard) bool { return true },
		"as it is copied":   func(s *shard.Shard) bool { return s.Descent().GetStaging() != nil },
		"as it is sealed":   (*shard.Shard).Sealed,
		"as it has divided": (*shard.Shard).Shedding,
	}
	for name, moment := range moments {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t)
			token := m.put(East, m.leaver, "a", "1").Token
			m.Converge()
			leader, _ := m.LeaderOf(East, m.leaver)
			o := m.Begin(West, halve(0))
			m.RunUntil(time.Minute, func() bool { return m.anyReplica(East, moment) })
			leader.Crash()
			m.Ended(West, o, "done")
			m.put(East, m.leaver, "b", "2")
			m.Must(East, Get(m.leaver, "a", token))
			Equal(m.Cluster, "the losses", len(m.Losses(West)), 0)
		})
	}
}

func TestARegionThatHasYetToDivideTakesOver(t *testing.T) {
	m := newMarket(t)
	m.Must(East, inBoth(Put(m.leaver, "a", "1", "")))
	m.divideOnly(East)
	stranded := m.put(East, m.leaver, "b", "2").Token
	m.Kill(East)
	m.Run(3 * time.Second)
	m.Heal()
	m.AwaitOwner(m.leaver, West)
	m.put(West, m.leaver, "c", "3")

	m.StartRegion(East)
	m.awaitFiled(m.leaver, "b")
	m.rest()
	m.Expect(pb.Code_CODE_STRANDED, East, Get(m.leaver, "b", stranded))
	m.wantRecord(m.leaver, "a", "1")
	m.wantRecord(m.leaver, "c", "3")
	Equal(m.Cluster, "the items", len(m.Ledger(East)), 1)
}

func TestAParentThatHasDividedAcknowledgesNothingOfItsChilds(t *testing.T) {
	m := newMarket(t)
	m.divideOnly(West)
	acknowledged := false
	for end := m.Now() + 8*time.Second; m.Now() < end && !acknowledged; {
		acknowledged = m.Do(East, inBoth(Put(m.leaver, "a", "1", "k"))).GetCommit() != nil
	}
	Equal(m.Cluster, "that a write was said to be in both regions", acknowledged, false)
	m.Heal()
	m.rest()
	m.Must(East, inBoth(Put(m.leaver, "a", "1", "k")))
}

func TestARegionReturnsFromBeforeTwoSplits(t *testing.T) {
	for _, empty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty disks: ", empty), func(t *testing.T) {
			m := newMarket(t)
			old := m.Disks(East)
			if empty {
				old = nil
			}
			m.split(East, halve(0))
			m.split(East, halve(1))
			for _, tenant := range m.tenants {
				m.Must(East, inBoth(Put(tenant, "a", "1", "")))
			}
			m.Crash(East)
			m.RestartWith(East, old)
			m.Run(10 * time.Second)
			m.rest()
			for _, tenant := range m.tenants {
				m.wantRecord(tenant, "a", "1")
			}
		})
	}
}

func TestADiskFromBeforeASplitHandsItsWriteToTheChild(t *testing.T) {
	m := newMarket(t)
	m.Create("acme", East)
	m.Converge()
	disks := m.LoseInACut(func() { m.put(East, m.leaver, "lost", "1") })
	m.split(East, halve(0))
	m.HandOver(0, disks[0])
	m.awaitFiled(m.leaver, "lost")
	Equal(m.Cluster, "the items", len(m.Ledger(East)), 1)
}

// West goes on alone from before the split. Its parent then has writes of the child's tenants that East's child lacks.
func TestASurvivorOnDisksFromBeforeASplitKeepsItsWrites(t *testing.T) {
	m := newMarket(t)
	old := m.Disks(West)
	m.split(East, halve(0))
	m.put(East, m.leaver, "given-up", "1")
	m.Kill(East)
	m.Crash(West)
	m.RestartWith(West, old)
	m.TakeOverWithTheDisksThatAreLeft(West)
	m.put(West, m.leaver, "kept", "2")

	m.StartRegion(East)
	m.awaitFiled(m.leaver, "given-up")
	m.rest()
	m.wantRecord(m.leaver, "kept", "2")
}

// spread is a cluster whose parent and child are in different cells, the parent in that of the directory.
// It returns how to put the machines of that cell back on disks from before the split.
func spread(t *testing.T) (_ *market, putBack map[pb.Region]func()) {
	m := openMarket(NewClusterOf(t, 6, WithOneLog))
	putBack = map[pb.Region]func(){}
	for _, region := range regions {
		putBack[region] = m.CopyDisksOf(region, NodesHolding(m.Cluster, region, 0))
	}
	m.split(East, halve(0))
	for _, region := range regions {
		m.Eventually("the two have a cell each", func() bool {
			parent, child := NodesHolding(m.Cluster, region, 0), NodesHolding(m.Cluster, region, 1)
			return !slices.ContainsFunc(parent, func(n *Node) bool { return slices.Contains(child, n) })
		})
	}
	m.Must(East, inBoth(Put(m.leaver, "child's", "1", "")))
	m.rest()
	return m, putBack
}

func TestAParentThatForgetsASplitInBothRegionsLeavesItsChildAlone(t *testing.T) {
	m, putBack := spread(t)
	for _, region := range regions {
		putBack[region]()
	}
	m.Run(15 * time.Second)
	m.Recover()
	m.put(East, m.stayer, "a", "1")
	m.put(East, m.leaver, "a", "1")
	m.rest()
	m.wantRecord(m.leaver, "child's", "1")
}

func TestAParentThatHasServedAgainReplacesAChildThatReturns(t *testing.T) {
	m, putBack := spread(t)
	children := map[pb.Region][]*Node{}
	for _, region := range regions {
		children[region] = NodesHolding(m.Cluster, region, 1)
		for _, n := range children[region] {
			n.Kill()
		}
	}
	for _, region := range regions {
		putBack[region]()
	}
	m.Run(15 * time.Second)
	m.Recover()
	m.put(East, m.leaver, "parent's", "2")
	Equal(m.Cluster, "the shards after the recovery", m.Status(East).ShardCount, 1)

	for _, region := range regions {
		for _, n := range children[region] {
			m.RestartNode(region, n)
		}
	}
	m.Eventually("the split is recalled", func() bool { return m.Status(East).ShardCount == 2 })
	m.awaitFiled(m.leaver, "child's")
	m.rest()
	m.wantRecord(m.leaver, "parent's", "2")
}
