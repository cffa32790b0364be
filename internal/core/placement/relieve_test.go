package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

const fullShardBytes = 330 << 20

// loadedRegion has shards with a steady load, on nodes that are busy in proportion to theirs.
type loadedRegion struct {
	nodes  []Node
	groups [][]string
	loads  []float64
	bytes  []int64
	// disk is how many bytes a node may hold.
	disk int64
}

func newLoadedRegion(nodes []Node, loads []float64) *loadedRegion {
	return &loadedRegion{nodes, fresh(nodes, len(loads)), loads, slices.Repeat([]int64{fullShardBytes}, len(loads)), math.MaxInt64}
}

func (r *loadedRegion) survey() Survey {
	s := Survey{Windows: [][]float64{r.loads}, Bytes: r.bytes, Room: map[string]int64{}, Busy: map[string]float64{}}
	for _, n := range r.nodes {
		s.Room[n.Name] = r.disk
	}
	for id, names := range r.groups {
		for _, name := range names {
			s.Room[name] -= r.bytes[id]
			s.Busy[name] += r.loads[id]
		}
	}
	return s
}

// relieve makes moves until there is none left to make, and returns the shards that moved.
func (r *loadedRegion) relieve(t rapid.TB) (moved []int) {
	for len(moved) <= 10*len(r.groups) {
		relief, found := Relieve(r.nodes, r.groups, r.survey(), 0)
		if !found {
			return moved
		}
		r.nodes, r.groups, moved = relief.Nodes, relief.Groups, append(moved, relief.Shard)
		if again := Arrange(r.nodes, r.groups); !slices.EqualFunc(again, r.groups, slices.Equal) {
			t.Fatalf("arranging again changed\n%v to\n%v", r.groups, again)
		}
	}
	t.Fatalf("the moves do not end: %v", moved)
	return nil
}

// peak returns the load of the busiest node over the mean.
func (r *loadedRegion) peak() (most float64) {
	for _, busy := range r.survey().Busy {
		most = max(most, busy)
	}
	return most * float64(len(r.nodes)) / (Copies * sum(r.loads))
}

// skewedPeak deals 40,000 tenants with a Zipf exponent of 0.99 out to 48 shards.
func skewedPeak(seed uint64) []float64 {
	loads, random := make([]float64, 48), rand.New(rand.NewPCG(seed, 0))
	for rank := range 40_000 {
		loads[random.IntN(len(loads))] += math.Pow(float64(rank+1), -0.99)
	}
	return loads
}

func TestASkewedPeakIsEvenedByAFewMovesThatFitTheDisks(t *testing.T) {
	const clusters = 200
	var before, after []float64
	var moves []int
	for seed := range uint64(clusters) {
		r := newLoadedRegion(plain(12), skewedPeak(seed))
		r.disk = 14 * fullShardBytes
		layout := r.groups
		before = append(before, r.peak())
		moves = append(moves, len(r.relieve(t)))
		after = append(after, r.peak())
		if held := slices.Max(count(r.nodes, r.groups).copies); held > 14 || copied(layout, r.groups) > Copies*moves[seed] {
			t.Errorf("seed %d: %d moves made %d copies, and a node holds %d", seed, moves[seed], copied(layout, r.groups), held)
		}
	}
	slices.Sort(before)
	slices.Sort(after)
	slices.Sort(moves)
	t.Logf("the busiest cell over the mean, median and worst: %.2f and %.2f before, %.2f and %.2f after %d and %d moves",
		before[clusters/2], before[clusters-1], after[clusters/2], after[clusters-1], moves[clusters/2], moves[clusters-1])
	if after[clusters-1] > 1+1.5*tolerance || moves[clusters/2] > 2 {
		t.Error("that is too uneven, or too many moves")
	}
}

func TestOfTwoShardsThatRelieveAlikeTheSmallerMoves(t *testing.T) {
	r := newLoadedRegion(plain(6), []float64{6, 6, 1, 1, 1, 1, 0, 0})
	r.bytes[0] *= 2
	if moved := r.relieve(t); !slices.Equal(moved, []int{1}) {
		t.Errorf("shards %v moved", moved)
	}
}

func TestAShardThatWouldOnlyTakeItsLoadAlongStays(t *testing.T) {
	r := newLoadedRegion(plain(6), []float64{100, 1, 1, 1, 1, 1, 1, 1})
	if moved := r.relieve(t); len(moved) > 0 {
		t.Errorf("shards %v moved", moved)
	}
}

func TestACellThatIsNearlyAsBusyWithLessLoadIsGivenNoMore(t *testing.T) {
	r := newLoadedRegion(plain(6), []float64{3, 3, 1, 1, 1, 1, 1, 1})
	survey := r.survey()
	survey.Busy["n4"] = 0.85 * survey.Busy["n0"]
	if relief, found := Relieve(r.nodes, r.groups, survey, 0); found {
		t.Errorf("shard %d moved", relief.Shard)
	}
}

func TestReliefComesToAnEndInASoundLayout(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := nodesIn(rapid.StringMatching(`\.{3,20}|[ab]{3,12}|[abc]{3,20}`).Draw(t, "zones"))
		r := newLoadedRegion(nodes, rapid.SliceOfN(rapid.Float64Range(0, 100), 1, 64).Draw(t, "loads"))
		r.relieve(t)
		for _, names := range r.groups {
			checkZones(t, nodes, names)
		}
	})
}
