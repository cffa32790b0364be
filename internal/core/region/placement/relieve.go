package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Cells that have as many shards need not have as much to do, or to hold. A shard changes cells for that only if the
// change would have been right all along: in every period of a time that grows with what there is to copy. So a burst,
// or a hot spot that wanders, moves nothing, and no caller can make a region spend most of its time copying.

const (
	// Period is the time over which a shard's work is measured.
	Period = 5 * time.Second
	// MostPeriods is how many are looked at for the largest shards, and leastPeriods for the smallest.
	MostPeriods  = 240
	leastPeriods = 4
	// bytesAPeriod of a shard's size each add one. Its three replicas are copied in less than half of that time.
	bytesAPeriod = 16 << 20

	// A cell is busy above this multiple of its fair share of the work, unless it has less than quietWork.
	busyRatio = 1.1
	quietWork = 1000
	// A move must take this much of a fair share off the busier of its two cells, or else half of what a mean shard does.
	leastGain = 0.02
	// A cell is crowded above this multiple of its fair share of the bytes, if they fill a third of its disks.
	crowdedRatio = 1.25
	mostMoves    = 64
)

// Weight is what a shard costs its cell.
type Weight struct {
	// Bytes is what one replica takes of a disk.
	Bytes int64
	// Work is what all replicas did a second, counted in reads, in each of the last periods. The latest comes first.
	Work []float64
}

// Disk is a node's.
type Disk struct {
	// Stored is what its replicas take, and Spare how much more it can take before it refuses writes.
	Stored, Spare int64
}

// UnknownDisk takes anything.
var UnknownDisk = Disk{Spare: math.MaxInt64 / 4}

// Takes reports whether more replicas would leave a fifth of the room. Compaction needs that, and the logs do in a cut.
func (d Disk) Takes(bytes int64) bool { return d.Spare-bytes >= (d.Stored+d.Spare)/5 }

// weighedCell has the sums over a cell's shards.
type weighedCell struct {
	*cell
	Weight
	// disk is the fullest of its nodes'.
	disk Disk
}

// scales compare cells by what they have for each unit of capacity.
type scales struct {
	cells               []*weighedCell
	weights             []Weight // by shard
	fairWork, fairBytes float64
	leastGain           float64 // of a fair share
	moved               map[*shard]bool
}

// Relieve takes an arrangement, and returns one in which shards have left the cells that are busy or crowded.
// It returns nil if none should. All weights must have as many periods.
func Relieve(nodes []Node, groups [][]string, weights []Weight, diskOf func(node string) Disk) [][]string {
	if len(weights[0].Work) < leastPeriods {
		return nil
	}
	r := newRegion(nodes)
	shards := r.shards(groups)
	cells := r.formCells(shards)
	assign(cells, shards)
	sc := newScales(cells, weights, func(n int) Disk { return diskOf(r.nodes[n].Name) })
	for len(sc.moved) < mostMoves && (sc.moveForBytes() || sc.moveForWork() || sc.moveFromGiant()) {
	}
	if len(sc.moved) == 0 {
		return nil
	}
	return r.settle(cells, shards)
}

func newScales(cells []*cell, weights []Weight, diskOf func(node int) Disk) *scales {
	sc := &scales{weights: weights, moved: map[*shard]bool{}}
	sc.leastGain = min(leastGain, float64(len(cells))/float64(2*len(weights)))
	capacity := float64(totalCapacity(cells))
	for _, c := range cells {
		weighed := &weighedCell{cell: c, Weight: Weight{Work: make([]float64, len(weights[0].Work))}, disk: UnknownDisk}
		for _, s := range c.shards {
			weighed.count(weights[s.id], 1)
		}
		for _, n := range c.nodes {
			if disk := diskOf(n); disk.Spare < weighed.disk.Spare {
				weighed.disk = disk
			}
		}
		sc.cells = append(sc.cells, weighed)
		sc.fairWork += weighed.recentWork() / capacity
		sc.fairBytes += float64(weighed.Bytes) / capacity
	}
	return sc
}

// count adds another weight, or takes it away for a sign of -1.
func (w *Weight) count(other Weight, sign int64) {
	w.Bytes += sign * other.Bytes
	for i := range w.Work {
		w.Work[i] += float64(sign) * other.Work[i]
	}
}

func (w *Weight) recentWork() (mean float64) {
	for _, work := range w.Work[:leastPeriods] {
		mean += work / leastPeriods
	}
	return mean
}

// workWith returns the cell's work for each unit of capacity, if it had so much more. bytesWith is the like.
func (c *weighedCell) workWith(more float64) float64 {
	return (c.recentWork() + more) / float64(c.capacity)
}

func (c *weighedCell) bytesWith(more int64) float64 {
	return float64(c.Bytes+more) / float64(c.capacity)
}

func (sc *scales) busy(c *weighedCell, more float64) bool {
	return c.workWith(more) > busyRatio*sc.fairWork && c.recentWork()+more >= quietWork
}

func (sc *scales) crowded(c *weighedCell, more int64) bool {
	return c.bytesWith(more) > crowdedRatio*sc.fairBytes && c.disk.Stored+more > (c.disk.Stored+c.disk.Spare)/3
}

// moveForWork takes a shard from the busiest cell that can give one: that which gains the most for its bytes.
func (sc *scales) moveForWork() bool {
	slices.SortStableFunc(sc.cells, func(a, b *weighedCell) int { return cmp.Compare(a.workWith(0), b.workWith(0)) })
	for _, from := range slices.Backward(sc.cells) {
		if !sc.busy(from, 0) {
			return false
		}
		usualBytes := float64(from.Bytes)/float64(len(from.shards)) + 1
		found := sc.moveBest(from, func(w *Weight, to *weighedCell) float64 {
			work := w.recentWork()
			gain := from.workWith(0) - max(from.workWith(-work), to.workWith(work))
			if gain < sc.leastGain*sc.fairWork || sc.crowded(to, w.Bytes) || !sc.lasts(w, from, to) {
				return 0
			}
			return gain / (float64(w.Bytes) + usualBytes)
		})
		if found {
			return true
		}
	}
	return false
}

// lasts reports whether a move would have gained something in every period.
func (sc *scales) lasts(w *Weight, from, to *weighedCell) bool {
	if w.periodsToJudge() > len(w.Work) {
		return false
	}
	for i, work := range w.Work[:w.periodsToJudge()] {
		after := max((from.Work[i]-work)/float64(from.capacity), (to.Work[i]+work)/float64(to.capacity))
		if from.Work[i]/float64(from.capacity)-after < sc.leastGain/2*sc.fairWork {
			return false
		}
	}
	return true
}

// periodsToJudge is for how long a move of the shard must have been right.
func (w *Weight) periodsToJudge() int {
	return int(min(leastPeriods+w.Bytes/bytesAPeriod, MostPeriods))
}

// moveFromGiant gives a cell of its own to a shard that alone has more than a cell's fair share of the work. No move
// can relieve that cell much, and its other shards would wait behind the giant however little they do themselves.
func (sc *scales) moveFromGiant() bool {
	for _, from := range slices.Backward(sc.cells) {
		if len(from.shards) < 2 {
			continue
		}
		busiest := slices.MaxFunc(from.shards, func(a, b *shard) int {
			return cmp.Compare(sc.weights[a.id].recentWork(), sc.weights[b.id].recentWork())
		})
		giant := &sc.weights[busiest.id]
		if work := giant.recentWork(); work < quietWork || work/float64(from.capacity) <= busyRatio*sc.fairWork {
			continue
		}
		found := sc.moveBest(from, func(w *Weight, to *weighedCell) float64 {
			if w == giant || sc.crowded(to, w.Bytes) || !staysLighter(to, w, from, giant) {
				return 0
			}
			return 1 / (1 + to.workWith(w.recentWork()))
		})
		if found {
			return true
		}
	}
	return false
}

// staysLighter reports whether a cell with one more shard would, in every period, have had less to do than a giant alone.
func staysLighter(to *weighedCell, w *Weight, from *weighedCell, giant *Weight) bool {
	if w.periodsToJudge() > len(w.Work) {
		return false
	}
	for i, work := range w.Work[:w.periodsToJudge()] {
		if (to.Work[i]+work)/float64(to.capacity)*busyRatio >= giant.Work[i]/float64(from.capacity) {
			return false
		}
	}
	return true
}

// moveForBytes takes a shard from the most crowded cell that can give one. It makes no cell busy, as moveForWork makes
// none crowded, so neither undoes the other's moves.
func (sc *scales) moveForBytes() bool {
	slices.SortStableFunc(sc.cells, func(a, b *weighedCell) int { return cmp.Compare(a.bytesWith(0), b.bytesWith(0)) })
	for _, from := range slices.Backward(sc.cells) {
		found := sc.crowded(from, 0) && sc.moveBest(from, func(w *Weight, to *weighedCell) float64 {
			gain := from.bytesWith(0) - max(from.bytesWith(-w.Bytes), to.bytesWith(w.Bytes))
			if gain < sc.leastGain*sc.fairBytes || sc.busy(to, w.recentWork()) {
				return 0
			}
			return gain
		})
		if found {
			return true
		}
	}
	return false
}

// destinations is how many of the lightest cells are considered.
const destinations = 8

// moveBest makes the move out of a cell that is worth the most, if any is worth something.
func (sc *scales) moveBest(from *weighedCell, worth func(*Weight, *weighedCell) float64) bool {
	var chosen *shard
	var destination *weighedCell
	var most float64
	for _, to := range sc.cells[:min(destinations, len(sc.cells))] {
		for _, s := range from.shards {
			w := &sc.weights[s.id]
			if to == from || sc.moved[s] || len(from.shards) == 1 || !to.disk.Takes(w.Bytes) {
				continue
			}
			if value := worth(w, to); value > most {
				chosen, destination = s, to
				most = value
			}
		}
	}
	if chosen != nil {
		sc.move(chosen, from, destination)
	}
	return chosen != nil
}

func (sc *scales) move(s *shard, from, to *weighedCell) {
	w := sc.weights[s.id]
	sc.moved[s] = true
	from.remove(s)
	from.count(w, -1)
	from.disk = Disk{from.disk.Stored - w.Bytes, from.disk.Spare + w.Bytes}
	to.add(s)
	to.count(w, 1)
	to.disk = Disk{to.disk.Stored + w.Bytes, to.disk.Spare - w.Bytes}
}
