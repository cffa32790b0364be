package replica

import (
	"encoding/binary"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// The logs explain a failure. Off, since they are long. Turn them on for one test at a time. Gain not measured; no journal entry.
var showLogs = flag.Bool("logs", false, "print what the simulated nodes log")

// cluster is simulated nodes whose groups each replicate a list of strings. It checks, as they run,
// that replicas agree and that none shows less than it must.
type cluster struct {
	*sim.World
	t            *testing.T
	nodes        []*node
	placements   [][]string // by group
	withheld     bool       // from nodes that start
	blocked      map[[2]string]bool
	memory       int64 // of each node, in bytes
	jobBytes     int
	leastUnsaved int

	history      [][]string // by group: what any replica has applied at each place
	acknowledged []int      // by group: how much of that a leader has answered for
	// told has, by group, when each value was acknowledged, and when each Lossy Restart was first applied.
	told      []map[string]time.Duration
	mayForget bool   // then the history is whatever the last leader holds
	lazy      bool   // lists write their values only when they are told to settle
	rereads   bool   // lists read an earlier value for each that they add
	tolerant  bool   // lists load although some of their values are damaged
	checksums bool   // lists are compared
	ballast   []byte // lists store it beside each value that they add
	// rescued has the values that a leader has taken in after they were given up. It takes none while rescuesWait is set.
	rescued     []string
	rescuesWait bool
	restartIDs  map[string]uint32 // by value, which has no room for one
	vouchAfter  time.Duration
	written     int
	messages    map[machine.Topic]int
}

type node struct {
	name  string
	disk  *memfs.FS
	m     *sim.Machine
	host  *Host // nil while it is down
	lists map[GroupID]*list
	owed  []int // by group: what had been applied anywhere when it started
	// syncTime is added to all its work off the loop.
	syncTime time.Duration
	// loopDelay is how long the result of such work then waits for its loop.
	loopDelay time.Duration
	// linkFaults is what it is told of its links to the other region.
	linkFaults uint32
	// diskBytes, if set, is the size that its disk reports.
	diskBytes uint64
	// watermark is the machine's memory, which a power loss clears.
	watermark [WatermarkBytes]byte
	// logSyncError, if set, is the end of every sync of its log.
	logSyncError error
	// unreadable, if set, says which of its files fail every read.
	unreadable func(path string) bool
}

func newCluster(t *testing.T, seed uint64, nodes, groups int) *cluster {
	c := &cluster{
		World: sim.NewWorld(seed), t: t, blocked: map[[2]string]bool{}, messages: map[machine.Topic]int{}, restartIDs: map[string]uint32{},
		history: make([][]string, groups), acknowledged: make([]int, groups), memory: 32 << 10,
	}
	c.Blocked = func(from, to machine.Peer) bool { return c.blocked[[2]string{from.Address, to.Address}] }
	if *showLogs {
		c.Logs = slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug})
	}
	for i := range nodes {
		c.nodes = append(c.nodes, &node{name: string(rune('a' + i)), disk: memfs.NewCrashable()})
	}
	for id := range groups {
		c.placements, c.told = append(c.placements, nil), append(c.told, map[string]time.Duration{})
		for i := range min(3, nodes) {
			c.placements[id] = append(c.placements[id], c.nodes[(id+i)%nodes].name)
		}
	}
	t.Cleanup(func() { c.kill(c.nodes...) })
	return c
}

// running returns a cluster that has settled and holds a few writes.
func running(t *testing.T, nodes, groups int) *cluster {
	c := newCluster(t, 1, nodes, groups)
	c.start(c.nodes...)
	c.settle()
	c.write(5)
	return c
}

func (c *cluster) node(name string) *node { return c.nodes[name[0]-'a'] }

func (c *cluster) config(n *node) Config {
	return Config{
		FS: n.mount(), Dir: "/data", Cluster: "test", MemoryBytes: c.memory, JobBytes: c.jobBytes, Watermark: n.watermark[:], VouchAfter: c.vouchAfter,
		Resolve:           func(name string) (machine.Peer, bool) { return machine.Peer{Site: machine.East, Address: name}, true },
		LeastUnsavedBytes: c.leastUnsaved,
		Rebuild:           valuesAmong, Handicap: func(GroupID) uint32 { return n.linkFaults },
		NewStateMachine: func(g *Group) StateMachine {
			n.lists[g.ID()] = &list{cluster: c, node: n, group: g, proposed: map[string]bool{}}
			if c.checksums {
				return &summedList{list: n.lists[g.ID()]}
			}
			return n.lists[g.ID()]
		},
	}
}

func (c *cluster) start(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		n.m = c.Start(n.name, machine.Peer{Site: machine.East, Address: n.name}, c.Rand.Float64()/50-0.01)
		n.lists, n.owed = map[GroupID]*list{}, nil
		for _, h := range c.history {
			n.owed = append(n.owed, len(h))
		}
		var err error
		if n.host, err = Open(observed{n.m, c, n}, c.config(n)); err != nil {
			c.t.Fatal(err)
		}
		for id := range c.placements {
			if !c.withheld {
				c.tell(n, GroupID(id))
			}
		}
	}
}

// observed counts a node's messages and slows its disk.
type observed struct {
	*sim.Machine
	cluster *cluster
	node    *node
}

func (m observed) Send(to machine.Peer, topic machine.Topic, body []byte) {
	m.cluster.messages[topic]++
	m.Machine.Send(to, topic, body)
}

func (m observed) SendCopy(to machine.Peer, topic machine.Topic, body []byte) {
	m.Send(to, topic, slices.Clone(body))
}

func (m observed) Go(work, done func()) {
	if delay, late := m.node.loopDelay, done; delay > 0 {
		done = func() { m.After(delay, late) }
	}
	m.After(m.node.syncTime, func() { m.Machine.Go(work, done) })
}

func (c *cluster) tell(n *node, id GroupID) {
	host := n.host
	n.m.After(c.Between(0, 50*time.Millisecond), func() { host.Place(id, c.placements[id]) })
}

func (c *cluster) place(id GroupID, nodes ...string) {
	c.placements[id] = nodes
	for _, n := range c.nodes {
		if n.host != nil {
			c.tell(n, id)
		}
	}
}

// kill cuts the power: what was not synced is lost.
func (c *cluster) kill(nodes ...*node) {
	c.killProcess(nodes...)
	for _, n := range nodes {
		clear(n.watermark[:])
	}
}

// killProcess is like kill, but the machine stays up and keeps the watermark.
func (c *cluster) killProcess(nodes ...*node) {
	for _, n := range nodes {
		if n.host == nil {
			continue
		}
		if n.m.Failure != nil {
			c.t.Errorf("%s failed: %v", n.name, n.m.Failure)
		}
		n.m.Kill()
		left := n.copyOfDisk()
		if err := n.host.Close(); err != nil {
			c.t.Errorf("closing %s: %v", n.name, err)
		}
		n.host, n.disk, n.lists = nil, left, nil
	}
}

func (n *node) copyOfDisk() *memfs.FS {
	return n.disk.CrashClone(memfs.Crash{RNG: rand.New(rand.NewPCG(0, 0))})
}

func (c *cluster) wipe(nodes ...*node) {
	c.kill(nodes...)
	for _, n := range nodes {
		n.disk = memfs.NewCrashable()
	}
}

func (c *cluster) cut(a, b *node) {
	c.blocked[[2]string{a.name, b.name}], c.blocked[[2]string{b.name, a.name}] = true, true
}

func (c *cluster) isolate(n *node) {
	for _, other := range c.nodes {
		c.cut(n, other)
	}
}

func (c *cluster) heal() { clear(c.blocked) }

// leader returns the replica that leads in the highest term.
func (c *cluster) leader(id GroupID) (leader *list) {
	for _, n := range c.nodes {
		if l := n.lists[id]; l != nil && l.status.Leading && (leader == nil || l.status.RaftTerm > leader.status.RaftTerm) {
			leader = l
		}
	}
	return leader
}

func (c *cluster) await(what string, limit time.Duration, done func() bool) {
	c.t.Helper()
	for end := c.Now() + limit; !done(); c.Run(time.Millisecond) {
		if c.Now() > end || c.t.Failed() {
			c.t.Fatalf("at %v, still waiting for %s\n%s", c.Now(), what, c)
		}
	}
}

// write has n more values acknowledged in every group.
func (c *cluster) write(n int) {
	c.t.Helper()
	for id := range c.placements {
		for range n {
			want := len(c.history[id]) + 1
			c.await("a leader", 5*time.Second, func() bool { l := c.leader(GroupID(id)); return l != nil && l.propose() == nil })
			c.await("a write", 5*time.Second, func() bool { return c.acknowledged[id] >= want })
		}
	}
}

// settle waits until every group is where it is placed, and nowhere else, and checks what is stored.
func (c *cluster) settle() {
	c.t.Helper()
	c.await("the groups to settle", 30*time.Second, func() bool {
		for id, placement := range c.placements {
			leader := c.leader(GroupID(id))
			if leader == nil || leader.node.name != placement[0] || !leader.group.replicator.settled() {
				return false
			}
			if c.mayForget {
				c.history[id], _ = leader.read()
				c.acknowledged[id] = len(c.history[id])
			}
			for _, n := range c.nodes {
				l := n.lists[GroupID(id)]
				if n.host != nil && (!n.host.Ready() || (l != nil) != slices.Contains(placement, n.name)) {
					return false
				}
				if l != nil && (l.length != len(c.history[id]) || l.status.Leader != placement[0]) {
					return false
				}
			}
		}
		return true
	})
	for _, n := range c.nodes {
		for id, l := range n.lists {
			if got, err := l.read(); err != nil || !slices.Equal(got, c.history[id]) {
				c.t.Fatalf("%s stores %d values of group %d, want %d: %v", n.name, len(got), id, len(c.history[id]), err)
			}
		}
	}
}

const lossySuffix = " lossy"

// wantNoSilentLoss demands of a settled cluster that a Lossy Restart has followed every acknowledged value that is gone.
func (c *cluster) wantNoSilentLoss() {
	c.t.Helper()
	for id, told := range c.told {
		gone, reportedAt := maps.Clone(told), time.Duration(0)
		for _, value := range c.history[id] {
			if delete(gone, value); strings.HasSuffix(value, lossySuffix) {
				reportedAt = max(reportedAt, told[value])
			}
		}
		for _, value := range slices.Sorted(maps.Keys(gone)) {
			if gone[value] > reportedAt && !strings.HasSuffix(value, lossySuffix) {
				c.t.Fatalf("group %d acknowledged %.20q at %v and has lost it, but last reported a loss at %v\n%s", id, value, gone[value], reportedAt, c)
			}
		}
	}
}

// forget accepts the loss of all but the first n values of a group.
func (c *cluster) forget(id GroupID, n int) {
	c.history[id], c.acknowledged[id] = c.history[id][:n], n
}

func (c *cluster) String() string {
	var b strings.Builder
	for id, placement := range c.placements {
		fmt.Fprintf(&b, "group %d on %v has %d values\n", id, placement, len(c.history[id]))
		for _, n := range c.nodes {
			if l := n.lists[GroupID(id)]; l != nil {
				g := l.group
				fmt.Fprintf(&b, "  %s: %d values, %+v, log %d..%v, applied %v, compared %v, best log %v, suspected loss %v, recovery generation %d\n",
					n.name, l.length, l.status, g.log.head.BaseIndex, g.log.last(), g.applied, g.verifier.compared, g.verifier.bestLog, g.verifier.suspectedLoss, g.recoveryGeneration())
			}
		}
	}
	return b.String()
}

// list is the state machine. A Restart is a value like any other.
type list struct {
	cluster  *cluster
	node     *node
	group    *Group
	status   Status
	length   int
	needs    []byte // a key that it reads for each value that it adds, if set
	fresh    []string
	waiting  []string // for Settle, if the cluster is lazy
	proposed map[string]bool
}

func (l *list) propose() error {
	c := l.cluster
	c.written++
	return l.proposeValue(fmt.Sprintf("%d%s", c.written, strings.Repeat(".", c.Rand.IntN(200))))
}

func (l *list) proposeValue(value string) error {
	err := l.group.Propose([]byte(value))
	l.proposed[value], l.cluster.restartIDs[value] = err == nil, l.group.HistoryTag()
	return err
}

// barrier checks that a quorum read shows all that was acknowledged before it began.
func (l *list) barrier() {
	want := l.cluster.acknowledged[l.group.ID()]
	l.group.Barrier(func(err error) {
		if err == nil && l.length < want && !l.cluster.mayForget {
			l.cluster.t.Errorf("%s passed a barrier with %d values of %d", l.node.name, l.length, want)
		}
	})
}

func (l *list) read() (values []string, err error) {
	id := l.group.ID()
	err = l.group.Store().Scan(id.Prefix(), id.prefixEnd(), func(_, value []byte) bool {
		values = append(values, string(value))
		return true
	})
	return append(values, l.waiting...), err
}

func (l *list) Load() error {
	l.waiting = nil
	values, err := l.read()
	if l.cluster.tolerant {
		values, err = l.skim()
	}
	l.length, l.fresh = len(values), nil
	return err
}

func (l *list) Loaded() {}

func (l *list) Apply(b storage.Batch, entries iter.Seq[Entry]) error {
	for e := range entries {
		value := string(e.Data)
		if e.Restart != nil {
			value = fmt.Sprintf("restart whole=%v %x", e.Restart.Whole, e.Restart.Nonce)
			if e.Restart.Lossy {
				value += lossySuffix
			}
			if l.status.Leading {
				l.cluster.t.Errorf("at %v, %s is Leading before its own Restart", l.cluster.Now(), l.node.name)
			}
		}
		if e.Branch != 0 {
			value = fmt.Sprintf("branch %x", e.Branch)
		}
		if l.needs != nil {
			if _, err := b.Get(l.needs); err != nil {
				return err
			}
		}
		if l.cluster.rereads && l.length > 0 {
			if _, err := b.Get(l.key(len(value) * (l.length + len(l.fresh)) % (l.length + len(l.fresh) + 7))); err != nil {
				return err
			}
		}
		if l.cluster.ballast != nil {
			b.Set(l.group.ID().key('b'), l.cluster.ballast)
		}
		l.fresh, l.waiting = append(l.fresh, value), append(l.waiting, value)
	}
	if l.cluster.lazy {
		return nil
	}
	return l.Settle(b)
}

func (l *list) key(place int) []byte {
	return binary.BigEndian.AppendUint32(l.group.ID().Prefix(), uint32(place))
}

func (l *list) Settle(b storage.Batch) error {
	first := l.length + len(l.fresh) - len(l.waiting)
	for i, value := range l.waiting {
		b.Set(l.key(first+i), []byte(value))
	}
	l.waiting = nil
	return nil
}

func (l *list) Applied(b storage.Batch) {
	b.Commit()
	c, id := l.cluster, l.group.ID()
	for _, value := range l.fresh {
		if l.length == len(c.history[id]) {
			c.history[id] = append(c.history[id], value)
		} else if !c.mayForget && (l.length > len(c.history[id]) || c.history[id][l.length] != value) {
			c.t.Fatalf("at %v, %s applied %.20q at place %d of group %d, against the others\n%s", c.Now(), l.node.name, value, l.length, id, c)
		}
		l.length++
		if _, known := c.told[id][value]; !known && (l.proposed[value] || strings.HasSuffix(value, lossySuffix)) {
			c.told[id][value] = c.Now()
		}
		if l.proposed[value] {
			c.acknowledged[id] = max(c.acknowledged[id], l.length)
		}
	}
	l.fresh = nil
}

func (l *list) Changed(s Status) {
	l.status = s
	if owed := l.node.owed[l.group.ID()]; s.Ready && l.length < owed && !l.cluster.mayForget {
		l.cluster.t.Errorf("at %v, %s is ready with %d values of %d\n%s", l.cluster.Now(), l.node.name, l.length, owed, l.cluster)
	}
}

func (l *list) Extract(proposals []Proposal, _ release.Level, yield func(Extracted)) error {
	for i, p := range proposals {
		yield(Extracted{Proposal: i, HistoryTag: l.cluster.restartIDs[string(p.Data)], Write: p.Data})
	}
	return nil
}

func (l *list) Rescue(writes [][]byte, done func(ok, hadFirst bool)) {
	c := l.cluster
	for _, value := range writes {
		if !c.rescuesWait && !slices.Contains(c.rescued, string(value)) {
			c.rescued = append(c.rescued, string(value))
		}
	}
	done(!c.rescuesWait, false)
}

func (l *list) Close() { delete(l.node.lists, l.group.ID()) }

// restarts lists whether each of a group's Restarts was whole.
func (c *cluster) restarts(id GroupID) (whole []bool) {
	for _, value := range c.history[id] {
		if strings.HasPrefix(value, "restart") {
			whole = append(whole, strings.Contains(value, "true"))
		}
	}
	return whole
}
