package replica

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// sharedEntry is three acknowledged values in one entry, and its record in each node's log.
type sharedEntry struct {
	values  []string
	records map[*node]wal.Location
	path    func(segment uint32) string
}

func (c *cluster) writeSharedEntry(middle string) sharedEntry {
	c.t.Helper()
	leader, name := c.leader(0), fmt.Sprint(len(c.history[0]))
	e := sharedEntry{[]string{"first " + name, "middle " + name + middle, "last " + name}, map[*node]wal.Location{}, leader.node.host.logs.Path}
	index := leader.group.log.last().index + 1
	leader.node.m.Post(func() {
		for _, value := range e.values {
			_ = leader.proposeValue(value)
		}
	})
	c.Run(50 * time.Millisecond)
	for _, n := range c.nodes {
		if l := n.lists[0].group.log; l.last().index == index && c.acknowledged[0] == len(c.history[0]) {
			e.records[n] = l.slot(index).At
		} else {
			c.t.Fatalf("the values do not share entry %d\n%s", index, c)
		}
	}
	return e
}

// damage gives hit each copy of the record, with all that follows it in its file.
func (e sharedEntry) damage(t *testing.T, hit func(record []byte)) {
	for n, at := range e.records {
		hit(n.file(t, e.path(at.Segment))[at.Offset:])
	}
}

func (e sharedEntry) hitMiddle(record []byte) { record[bytes.Index(record, []byte(e.values[1]))] ^= 1 }
func (e sharedEntry) others() []string        { return []string{e.values[0], e.values[2]} }

// checkpointed returns a cluster that saves no further checkpoint by itself.
func checkpointed(t *testing.T) *cluster {
	c := newCluster(t, 1, 3, 1)
	c.memory, c.mayForget = 64<<20, true
	c.start(c.nodes...)
	c.settle()
	c.write(3)
	c.checkpoint()
	return c
}

func TestWritesOutliveTheFramingOfTheirEntry(t *testing.T) {
	c := checkpointed(t)
	e := c.writeSharedEntry("")
	c.write(1)
	later := c.history[0][len(c.history[0])-1]
	c.powerCycle(func() {
		e.damage(t, func(record []byte) { clear(record[:bytes.Index(record, []byte(e.values[0]))+1]) })
	})
	c.wantRescued([]string{e.values[1], e.values[2], later})
}

func TestWritesOutliveDamageToTheLastEntry(t *testing.T) {
	for _, alsoWhatFollows := range []bool{false, true} {
		t.Run(fmt.Sprint(alsoWhatFollows), func(t *testing.T) {
			c := checkpointed(t)
			e := c.writeSharedEntry("")
			c.powerCycle(func() {
				e.damage(t, func(record []byte) {
					if e.hitMiddle(record); alsoWhatFollows {
						clear(record[bytes.Index(record, []byte(e.values[2]))+len(e.values[2]):])
					}
				})
			})
			c.wantRescued(e.others())
		})
	}
}

func TestWritesOutliveDamageToManyEntries(t *testing.T) {
	c := checkpointed(t)
	var entries []sharedEntry
	var want []string
	for range wal.MostScraps + 2 {
		e := c.writeSharedEntry("")
		c.write(1)
		entries, want = append(entries, e), append(append(want, e.others()...), c.history[0][len(c.history[0])-1])
	}
	c.powerCycle(func() {
		for _, e := range entries {
			e.damage(t, e.hitMiddle)
		}
	})
	c.wantRescued(want)
}

func TestWritesOutliveDamageThatIsFoundWhileRunning(t *testing.T) {
	c := checkpointed(t)
	e := c.writeSharedEntry("")
	c.write(1)
	later := c.history[0][len(c.history[0])-1]
	c.Run(50 * time.Millisecond)
	e.damage(t, e.hitMiddle)
	for _, n := range c.nodes {
		g := n.lists[0].group
		n.m.Post(func() { g.holder.spoiled = true; g.holder.rewind() }) // as after a repair
	}
	c.Run(5 * time.Second)
	c.wantRescued(append(e.others(), later))
}

// The document is a copy of another entry's record, from a log with another secret and of a later term.
func TestADocumentCannotPassForWrites(t *testing.T) {
	other := newCluster(t, 2, 3, 1)
	other.start(other.nodes...)
	other.settle()
	other.write(50)
	forged := other.writeSharedEntry(strings.Repeat(".", 10))
	at := forged.records[other.node("a")]
	document := string(other.node("a").file(t, forged.path(at.Segment))[at.Offset:][:at.Size])

	c := checkpointed(t)
	e := c.writeSharedEntry(document)
	c.powerCycle(func() { e.damage(t, e.hitMiddle) })
	c.wantRescued(e.others())
}

// A torn write looks like damage. Its intact part is filed only if the group has had a loss, and lacks the entry.
func TestAPowerLossFilesNothingThatTheGroupHas(t *testing.T) {
	c := checkpointed(t)
	e := c.writeSharedEntry("")
	delete(e.records, c.node("a"))
	c.powerCycle(func() {
		e.damage(t, func(record []byte) { clear(record[bytes.Index(record, []byte(e.values[1])):]) })
	})
	for range 3 {
		c.wantRescued(nil)
		c.write(20)
		c.powerCycle(func() {})
	}
	if !slices.Contains(c.history[0], e.values[2]) {
		t.Fatal("the entry is gone")
	}
}

// Only a has the last writes, and it is away when an operator says that b and c have all that was acknowledged.
func TestWritesOfAReplicaThatAVouchLeftOutAreRescued(t *testing.T) {
	c := checkpointed(t)
	a, b, behind := c.node("a"), c.node("b"), c.node("c")
	c.kill(behind)
	before := len(c.history[0])
	c.write(3)
	want := slices.Clone(c.history[0][before:])
	c.kill(a)
	c.wipe(b)
	c.start(b, behind)
	b.host.VouchDisks(everyHistory)
	c.await("b and c to go on", 10*time.Second, func() bool { return c.leader(0) != nil })
	c.start(a)
	c.wantRescued(want)
}

// The same, but by the time that a returns the group has been rebuilt on d.
func TestWritesOfAReplicaThatWasLeftOutAndReplacedAreRescued(t *testing.T) {
	c := checkpointed(t)
	a, b, behind := c.node("a"), c.node("b"), c.node("c")
	c.kill(behind)
	before := len(c.history[0])
	c.write(3)
	want := slices.Clone(c.history[0][before:])
	c.kill(a)
	c.wipe(b)
	c.nodes = append(c.nodes, &node{name: "d", disk: memfs.NewCrashable()})
	c.start(b, behind, c.node("d"))
	b.host.VouchDisks(everyHistory)
	c.await("b and c to go on", 10*time.Second, func() bool { return c.leader(0) != nil })
	c.place(0, "b", "c", "d")
	c.Run(10 * time.Second)
	c.start(a)
	c.Run(5 * time.Second)
	c.wantRescued(want)
}

// The others are back on disks from before the group moved to d. The first that d hears of this is their leader's report, which does not list it.
func TestWritesOfAReplicaFromALostMoveAreRescuedThoughItHearsTheLeaderFirst(t *testing.T) {
	c := running(t, 4, 1)
	c.settle()
	d := c.node("d")
	var old []*memfs.FS
	for _, n := range c.nodes[:3] {
		old = append(old, n.copyOfDisk())
	}
	c.place(0, "a", "b", "d")
	c.settle()
	before := len(c.history[0])
	c.write(3)
	c.settle()
	want := slices.Clone(c.history[0][before:])
	c.kill(c.nodes...)
	for i, disk := range old {
		c.nodes[i].disk = disk
	}
	c.placements[0], c.mayForget = []string{"a", "b", "c"}, true
	c.start(c.nodes[:3]...)
	c.Run(5 * time.Second)
	for _, n := range c.nodes[:3] {
		if n != c.leader(0).node {
			c.cut(d, n)
		}
	}
	c.start(d)
	c.Run(2 * time.Second)
	c.heal()
	c.Run(5 * time.Second)
	c.wantRescued(want)
}
