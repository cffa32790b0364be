package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestLargeJobsTakeTurnsAndSmallOnesNeverWait(t *testing.T) {
	const large, small = 6, GroupID(6)
	c := newCluster(t, 1, 3, large+1)
	c.memory, c.jobBytes = 1<<20, 4<<20
	c.start(c.nodes...)
	c.settle()
	slow := c.node("c")
	slow.syncTime = 10 * time.Second // so nothing is saved meanwhile
	for id := range GroupID(large) {
		slow.lists[id].group.SetJobBytes(1 << 20)
	}
	c.ballast = make([]byte, 1<<20)
	for id := range GroupID(large) {
		c.burst(id, 1)
	}
	c.Run(time.Second)
	if unsaved := slow.host.store.Unsaved(); unsaved < 1<<20 || unsaved > c.jobBytes {
		t.Errorf("%d bytes are unsaved; at most %d may be", unsaved, c.jobBytes)
	}

	c.ballast = nil
	c.await("the small group's write", time.Second, c.burst(small, 1))
	c.await("the slow node to apply it", time.Second, func() bool { return slow.lists[small].length == len(c.history[small]) })

	slow.syncTime = 0
	c.Run(10 * time.Second)
	c.settle()
}

// A long job has all of the slow node's memory for large ones. It would otherwise hold a whole backlog for each group.
func TestAFollowerDeclinesLargeEntriesWhileTooManyAwaitMemory(t *testing.T) {
	for name, story := range map[string]struct{ groups, entries, entryBytes int }{
		"one in each of many groups": {12, 12, 3 << 19},
		"several in each of a few":   {2, 10, 3 << 19},
		"smaller ones":               {4, 24, 1 << 19},
	} {
		t.Run(name, func(t *testing.T) {
			small := GroupID(story.groups)
			c := newCluster(t, 1, 3, story.groups+1)
			c.memory, c.jobBytes = 1<<20, 4<<20
			for id := range c.placements {
				c.placements[id] = []string{"a", "b", "c"}
			}
			c.start(c.nodes...)
			c.settle()
			slow := c.node("c")
			slow.host.reservedBytes += c.jobBytes
			for i := range story.entries {
				id := GroupID(i % story.groups)
				leader, value, want := c.leader(id), fmt.Sprint(i, strings.Repeat(".", story.entryBytes)), len(c.history[id])+1
				leader.proposed[value] = leader.group.Propose([]byte(value)) == nil
				c.await("the other two to commit it", time.Second, func() bool { return c.acknowledged[id] >= want })
				c.Run(200 * time.Millisecond)
			}
			held := 0
			for _, g := range slow.host.sorted {
				held += g.log.recentBytes
			}
			if held <= c.jobBytes || held > c.jobBytes+story.entryBytes {
				t.Errorf("%d bytes wait to be applied, with memory for %d", held, c.jobBytes)
			}
			c.await("the small group's write", time.Second, c.burst(small, 1))
			c.await("the slow node to apply it", time.Second, func() bool { return slow.lists[small].length == len(c.history[small]) })

			slow.host.reservedBytes -= c.jobBytes
			c.settle()
		})
	}
}

func TestAFollowerThatCatchesUpReservesWhatItsEntriesGiveNoticeOf(t *testing.T) {
	const groups = 8
	c := newCluster(t, 1, 3, groups)
	c.memory, c.jobBytes = 1<<20, 4<<20
	c.start(c.nodes...)
	c.settle()
	late := c.node("c")
	c.isolate(late)
	c.Run(5 * time.Second)
	c.ballast = make([]byte, 1<<20)
	for id := range GroupID(groups) {
		for i := range 10 {
			if err := c.leader(id).group.ProposeNeeding(Need{Memory: 1 << 20}, fmt.Append(nil, i)); err != nil {
				t.Fatal(err)
			}
		}
	}
	c.Run(5 * time.Second)
	c.heal()
	most := 0
	c.RunUntil(10*time.Second, func() bool {
		most = max(most, late.host.store.Unsaved())
		return false
	})
	if most > 2*mostJobBytes {
		t.Errorf("it held %d MiB at once", most>>20)
	}
	c.settle()
}
