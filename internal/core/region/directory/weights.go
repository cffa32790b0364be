package directory

import (
	"slices"
	"strconv"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/core/region/placement"
	"tidewell.dev/homeport/internal/machine"
)

// Nodes report what each replica does and holds. The controller keeps the last periods of that, and asks placement.Relieve
// whether a shard should change cells. None of it is replicated, so a new controller first watches for a while.

// WorkCounter gives a count that rises with the work of a node's replica of a shard. It is not usual while the replica
// is catching up, with its leader or with the other region.
type WorkCounter func(shard uint32) (count uint64, usual bool)

// SetWorkCounter must be called before Start, if shards are to be placed by their load.
func (s *Service) SetWorkCounter(counter WorkCounter) { s.workCounter = counter }

// leastReportedWork a second keeps an idle node's reports small.
const leastReportedWork = 5

// workMeter turns a node's counts into rates.
type workMeter struct {
	period  cooldown
	readAt  machine.Instant
	counted map[uint32]uint64 // by shard
	// worked says that the last report had work. The next is then sent even if empty, or that one would count twice.
	worked bool
}

// measureWork returns what the node has to report once in each period, or nil.
func (a *agent) measureWork(now machine.Instant) *directorypb.Work {
	meter := &a.meter
	if a.workCounter == nil || !meter.period.due(now, placement.Period) {
		return nil
	}
	work, counted := &directorypb.Work{}, map[uint32]uint64{}
	for _, r := range a.holdings.Replicas {
		count, usual := a.workCounter(r.Group)
		if !usual || !r.Ready {
			work.Unusual = work.Unusual || r.Leading && r.Ready
			continue
		}
		counted[r.Group] = count
		before, known := meter.counted[r.Group]
		if rate := float64(count-min(before, count)) / now.Sub(meter.readAt).Seconds(); known && rate >= leastReportedWork {
			work.Shards = append(work.Shards, &directorypb.ShardWork{Shard: r.Group, PerSecond: uint64(rate)})
		}
	}
	meter.readAt, meter.counted = now, counted
	if work.SizeVT() == 0 && !meter.worked {
		return nil
	}
	meter.worked = work.SizeVT() != 0
	return work
}

// resized reports whether a replica's size is worth telling the controller again.
func resized(told, now uint64) bool { return max(told, now)-min(told, now) > told/16+64<<10 }

// weigher is the controller's record of the shards' work.
type weigher struct {
	period cooldown
	work   [][]float64 // in the cluster map's order; the latest period first
	// wanted counts the periods in a row after which a move was called for.
	wanted int
}

// confirmingPeriods is for how many more a move must be called for, before it is made. The periods that Relieve looks at
// overstate a burst: it may barely touch the first and the last, and each node's begin at other moments than the
// controller's. Each of the three can add a period.
const confirmingPeriods = 3

// weigh runs at every tick of the controller.
func (st *controller) weigh(now machine.Instant) {
	if len(st.goal.nodes) >= 2*placement.Replicas && st.weigher.period.due(now, placement.Period) {
		st.recordWork(now)
		st.relieve()
	}
}

// recordWork adds a period to the record. It begins again while a node is down or the region is catching
// up: the work of such a time says little, and copying would only add to it.
func (st *controller) recordWork(now machine.Instant) {
	groups, byShard := st.shardGroups(), map[uint32]float64{}
	usual := len(st.weigher.work) == len(groups)
	for _, n := range st.goal.nodes {
		c := st.reporting(n.Name)
		usual = usual && c != nil
		if c != nil && now.Sub(c.workAt) < placement.Period*3/2 {
			usual = usual && !c.work.GetUnusual()
			for _, s := range c.work.GetShards() {
				byShard[s.Shard] += float64(s.PerSecond)
			}
		}
	}
	if !usual {
		st.weigher.work = make([][]float64, len(groups))
		return
	}
	for i, earlier := range st.weigher.work {
		st.weigher.work[i] = slices.Insert(earlier[:min(len(earlier), placement.MostPeriods-1)], 0, byShard[groups[i].Id])
	}
}

// shardGroups returns all but the directory's own.
func (st *controller) shardGroups() []*group {
	groups := st.clusterMap().Groups
	return groups[:max(len(groups)-1, 0)]
}

// relieve changes the goal, once that has been reached, if some cell has too much.
func (st *controller) relieve() {
	groups, wanted := st.shardGroups(), st.weigher.wanted
	st.weigher.wanted = 0
	if len(st.goal.groups) != len(groups)+1 {
		return
	}
	weights := make([]placement.Weight, len(groups))
	for i, g := range groups {
		leader := st.sighting(g.Id).replica
		if g.Unsure || !sameNames(g.Nodes, st.goal.groups[i]) || !leader.GetLeading() || !sameNames(g.Nodes, leader.Voters) {
			return
		}
		weights[i] = placement.Weight{Bytes: int64(leader.Bytes), Work: st.weigher.work[i]}
	}
	relieved := placement.Relieve(st.goal.nodes, st.goal.groups[:len(groups)], weights, st.diskOf)
	if relieved == nil {
		return
	}
	if wanted < confirmingPeriods {
		st.weigher.wanted = wanted + 1
		return
	}
	for i, nodes := range relieved {
		if !sameNames(nodes, groups[i].Nodes) {
			st.m.Log().Info("a shard moves for its load or size", "shard", groups[i].Id, "from", groups[i].Nodes, "to", nodes)
		}
	}
	copy(st.goal.groups, relieved)
	st.setWeighed(st.weighedStamp())
}

func (st *controller) diskOf(node string) placement.Disk {
	c := st.reporting(node)
	if c == nil || c.report.DiskTotalBytes == 0 {
		return placement.UnknownDisk
	}
	disk := placement.Disk{Spare: replica.SpareBytes(c.report.DiskFreeBytes, c.report.DiskTotalBytes)}
	for _, r := range c.holdings.Replicas {
		disk.Stored += int64(r.Bytes)
	}
	return disk
}

// weighedDocument says that shards have moved for their weight, and among how many nodes. For as long as there are so
// many, no controller evens the cells' numbers of shards, which would undo those moves. To lose it costs only copying.
const weighedDocument = "weighed"

func (st *controller) weighedStamp() []byte { return []byte(strconv.Itoa(len(st.goal.nodes))) }

func (st *controller) setWeighed(stamp []byte) {
	if was, version := st.Document(weighedDocument); !slices.Equal(was, stamp) {
		st.Swap(weighedDocument, version, stamp, func(error) {})
	}
}

// arrange returns where the shards should be, on the goal's nodes.
func (st *controller) arrange(groups [][]string) [][]string {
	st.weigher.work = nil
	if stamp, _ := st.Document(weighedDocument); slices.Equal(stamp, st.weighedStamp()) {
		return placement.ArrangeWithinCells(st.goal.nodes, groups)
	}
	st.setWeighed(nil)
	return placement.Arrange(st.goal.nodes, groups)
}
