package placement

import (
	"cmp"
	"math"
	"slices"
)

// A move copies a shard three times while clients are being served, so it must be worth that.
const (
	// tolerance is how far above the region's mean a cell's load may stay.
	tolerance = 0.1
	// leastGain is the share of the busiest cell's load that a move must take off the peak. It is small
	// enough that ordinary shards can make room for a hot one, which would only take its load along.
	leastGain = 0.03
	// moveOverhead is what a move costs apart from its data, in bytes that would cost as much: a
	// handover and three changes of membership. It keeps a tiny shard from looking free.
	moveOverhead = 16 << 20
)

// Survey is what a region was seen to do over some time.
type Survey struct {
	// Windows has the load of each shard in each part of that time, in any unit. There is at least one.
	Windows [][]float64
	// Bytes is the size of a replica of each shard.
	Bytes []int64
	// Room is how many more bytes each node may be given.
	Room map[string]int64
	// Busy is the least share of its cores that each node used in any window.
	Busy map[string]float64
}

// Relief is the move of one shard from a busy cell to another.
type Relief struct {
	Shard int
	// Gain is the share by which the load of the busier of the two cells will fall.
	Gain float64
	// Nodes, in the order of Compare, and Groups are the arrangement after the move. Arrange leaves it as it is.
	Nodes  []Node
	Groups [][]string
}

// Relieve looks for a shard to move out of the cell with the most load, if one of its nodes is at least
// so busy. The groups must be as Arrange left them.
//
// It chooses the move that gains most for each byte copied. A move is judged by the window in which it
// would have gained least, so a burst moves nothing, and nor does a hot spot that wanders.
func Relieve(nodes []Node, groups [][]string, survey Survey, busy float64) (Relief, bool) {
	r := newRegion(nodes)
	shards := r.shards(groups)
	cells := r.formCells(shards)
	share(cells, shards)
	loaded := make([]loadedCell, len(cells))
	for i, c := range cells {
		loaded[i] = r.load(c, survey)
	}
	from := slices.MaxFunc(loaded, func(a, b loadedCell) int { return cmp.Compare(sum(a.loads), sum(b.loads)) })
	if from.busy < busy || from.extra == -from.leeway || !from.aboveMean(survey, totalCapacity(cells)) {
		return Relief{}, false
	}
	// Of moves that gain alike, the first is taken, and that should be to the cell with the least load.
	slices.SortStableFunc(loaded, func(a, b loadedCell) int { return cmp.Compare(sum(a.loads), sum(b.loads)) })
	m, found := best(from.moves(loaded, survey), func(m move) []int {
		return []int{int(m.gain * (1 << 50) / float64(survey.Bytes[m.shard.id]+moveOverhead))}
	})
	if !found {
		return Relief{}, false
	}
	groups = slices.Clone(groups)
	groups[m.shard.id] = r.names(r.choose(m.to.nodes))
	r.setExtra(from.cell, from.extra-1)
	r.setExtra(m.to, m.to.extra+1)
	return Relief{Shard: m.shard.id, Gain: m.gain, Nodes: r.nodes, Groups: Arrange(r.nodes, groups)}, true
}

// loadedCell is a cell with its part of a survey.
type loadedCell struct {
	*cell
	loads []float64 // in each window, for a unit of capacity
	busy  float64   // of its busiest node
	room  int64     // of its fullest node
}

func (r *region) load(c *cell, survey Survey) loadedCell {
	l := loadedCell{cell: c, loads: make([]float64, len(survey.Windows)), room: math.MaxInt64}
	for w, loads := range survey.Windows {
		for _, s := range c.shards {
			l.loads[w] += loads[s.id] / float64(c.capacity)
		}
	}
	for _, name := range r.names(c.nodes) {
		l.busy, l.room = max(l.busy, survey.Busy[name]), min(l.room, survey.Room[name])
	}
	return l
}

func (c loadedCell) aboveMean(survey Survey, capacity int) bool {
	for w, loads := range survey.Windows {
		if c.loads[w] <= (1+tolerance)*sum(loads)/float64(capacity) {
			return false
		}
	}
	return true
}

type move struct {
	shard *shard
	to    *cell
	gain  float64
}

// moves lists the moves out of a cell that are allowed and gain enough.
func (c loadedCell) moves(cells []loadedCell, survey Survey) (moves []move) {
	for _, to := range cells {
		for _, s := range c.shards {
			if gain := c.gain(s, to, survey); gain >= leastGain && to.hasRoomFor(s, c, survey) {
				moves = append(moves, move{s, to.cell, gain})
			}
		}
	}
	return moves
}

// hasRoomFor asks, among other things, that the cell would still be clearly less busy than the other is now.
// Less load does not prove that: its machines may be slower, or both cells may be saturated, and then a move only adds work.
func (c loadedCell) hasRoomFor(s *shard, from loadedCell, survey Survey) bool {
	added := 0.0
	for _, loads := range survey.Windows {
		added += loads[s.id] / float64(c.capacity)
	}
	busy := c.busy + from.busy*added/sum(from.loads)
	return busy <= (1-tolerance)*from.busy && survey.Bytes[s.id] <= c.room && c.extra < c.leeway
}

func (c loadedCell) gain(s *shard, to loadedCell, survey Survey) float64 {
	least := 1.0
	for w, loads := range survey.Windows {
		peak := max(c.loads[w]-loads[s.id]/float64(c.capacity), to.loads[w]+loads[s.id]/float64(to.capacity))
		least = min(least, 1-peak/c.loads[w])
	}
	return least
}

func (r *region) setExtra(c *cell, extra int) {
	for _, n := range c.nodes {
		r.nodes[n].Extra = extra
	}
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}
