package directory

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/directory/directorypb"
	"tidewell.dev/homeport/internal/core/placement"
	"tidewell.dev/homeport/internal/machine"
)

// The controller moves shards out of a cell that has more than its share of the load. It moves one at a time,
// and measures afresh after each. Package placement chooses the move; this file decides when one may be made.
const (
	// A node is near saturation once its process uses half of its cores, because the kernel's work on
	// packets and syncs, and the bursts of its clients, take most of the rest. It soon gets relief.
	saturated        = 0.5
	shortestPatience = 20 * time.Second
	// A node that is half as busy would saturate if its region were left alone, when a move costs most.
	// It gets relief once the imbalance has lasted. A quieter node has no use for any.
	halfSaturated   = saturated / 2
	longestPatience = 5 * time.Minute
)

// balance is what the controller has seen of the load since the region last was disturbed.
type balance struct {
	reading cooldown
	windows []window // the latest last
	unread  bool     // no plan has looked at the latest

	// movingSince is when the move that is under way began, and lastMove is how long the one before it took.
	movingSince machine.Instant
	lastMove    time.Duration
}

type window struct {
	work       []float64          // by shard
	busy, loop map[string]float64 // by node
}

// watchLoad keeps the nodes' loads from the windows in which the region was steady.
func (st *steward) watchLoad(now machine.Instant) {
	b := &st.balance
	if !b.reading.due(now, loadWindow) {
		return
	}
	if !st.steady() {
		b.windows = nil
		return
	}
	if b.movingSince != 0 {
		b.lastMove, b.movingSince = now.Sub(b.movingSince), 0
	}
	w := window{work: make([]float64, st.config.Shards), busy: map[string]float64{}, loop: map[string]float64{}}
	for _, n := range st.goal.nodes {
		load := st.contacts[n.Name].load
		w.busy[n.Name], w.loop[n.Name] = load.Busy, load.Loop
		for _, s := range load.Shards {
			w.work[s.Shard] += s.Work
		}
	}
	b.windows, b.unread = append(latest(b.windows, longestPatience-loadWindow), w), true
	st.shareLeaders()
}

func latest(windows []window, span time.Duration) []window {
	return windows[max(0, len(windows)-int(span/loadWindow)):]
}

// steady reports whether every node is up and has its replicas, neither region is catching up, and every group is where it should be.
// Otherwise the region has better uses for its disks and its network, and its load is not the one that will last.
func (st *steward) steady() bool {
	c := st.chart()
	if len(st.goal.groups) == 0 {
		return false
	}
	for _, n := range st.goal.nodes {
		node := st.reporting(n.Name)
		if node == nil || node.load == nil || node.load.CatchingUp ||
			slices.ContainsFunc(node.holdings.Copies, func(c *directorypb.Copy) bool { return !c.Ready }) {
			return false
		}
	}
	for i, g := range c.Groups {
		s := st.sighting(g.Id)
		if g.Unsure || !sameNames(g.Nodes, st.goal.groups[i]) || !s.copy.GetLeading() || !sameNames(s.copy.Voters, g.Nodes) {
			return false
		}
	}
	return true
}

// relieve sends a shard on its way out of the busiest cell, if that is worth it.
func (st *steward) relieve() *chart {
	b := &st.balance
	if !b.unread || !st.steady() {
		return nil
	}
	b.unread = false
	// A move pays only if the imbalance outlasts it. The best guess at how long an imbalance will last is how
	// long it has lasted, so it must be at least as old as the last move was long.
	patience := min(max(b.lastMove, shortestPatience), longestPatience)
	return cmp.Or(st.relieveAfter(patience, saturated), st.relieveAfter(longestPatience, halfSaturated))
}

// relieveAfter begins a move if a cell has been so busy, and above its share, for so long.
func (st *steward) relieveAfter(patience time.Duration, busy float64) *chart {
	b, shards := &st.balance, st.config.Shards
	if len(b.windows) < int(patience/loadWindow) {
		return nil
	}
	relief, found := placement.Relieve(st.goal.nodes, st.goal.groups[:shards], st.survey(latest(b.windows, patience)), busy)
	if !found {
		return nil
	}
	st.m.Log().Info("moving a shard out of a busy cell", "shard", relief.Shard,
		"from", st.goal.groups[relief.Shard], "to", relief.Groups[relief.Shard], "gain_percent", math.Round(100*relief.Gain))
	b.windows, b.movingSince = nil, st.m.Now()

	// The goal takes the new counts together with the chart, or aim would make it anew and forget the shard.
	// A later controller does forget it if it has not got far, and then moves at most one other shard in its place.
	change := &chart{}
	copy(st.goal.groups, relief.Groups)
	for i, n := range st.goal.nodes {
		at, _ := slices.BinarySearchFunc(relief.Nodes, n.Name, func(n placement.Node, name string) int { return placement.Compare(n.Name, name) })
		if extra := relief.Nodes[at].Extra; extra != n.Extra {
			m := findMember(st.chart(), n.Name).CloneVT()
			st.goal.nodes[i].Extra, m.ExtraShards = extra, int32(extra)
			change.Members = append(change.Members, m)
		}
	}
	return change
}

func (st *steward) survey(windows []window) placement.Survey {
	s := placement.Survey{Bytes: make([]int64, st.config.Shards), Room: map[string]int64{}, Busy: map[string]float64{}}
	for _, w := range windows {
		s.Windows = append(s.Windows, w.work)
	}
	for _, n := range st.goal.nodes {
		c := st.contacts[n.Name]
		s.Busy[n.Name] = slices.MinFunc(windows, func(a, b window) int { return cmp.Compare(a.busy[n.Name], b.busy[n.Name]) }).busy[n.Name]
		s.Room[n.Name] = st.room(c.report)
		for _, shard := range c.load.Shards {
			s.Bytes[shard.Shard] = max(s.Bytes[shard.Shard], int64(shard.Bytes))
		}
	}
	return s
}

// room returns how many more bytes a node may be given for the sake of balance.
//
// A third of its disk must stay free: at full size a cut of 20 minutes fills 22% of one, and the last 6% are
// closed to clients. A large disk needs less than a third, since no cut makes the logs outgrow their budget.
func (st *steward) room(r *directorypb.Report) int64 {
	switch {
	case r.Strained:
		return -1
	case r.DiskTotalBytes == 0: // its file system does not say
		return math.MaxInt64
	default:
		return int64(r.DiskFreeBytes) - int64(min(r.DiskTotalBytes/3, 2*st.config.LogBudgetBytes))
	}
}
