package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func roomy(string) Disk { return UnknownDisk }

func cellsOf(cells, shards int) (nodes []Node, groups [][]string) {
	for i := range Replicas * cells {
		nodes = append(nodes, Node{Name: fmt.Sprint("n", i)})
	}
	return nodes, Arrange(nodes, make([][]string, shards))
}

func steady(work []float64, bytes int64, periods int) (weights []Weight) {
	for _, w := range work {
		weights = append(weights, Weight{Bytes: bytes, Work: slices.Repeat([]float64{w}, periods)})
	}
	return weights
}

func busiestCell(groups [][]string, work []float64) float64 {
	byCell := map[string]float64{}
	for i, nodes := range groups {
		byCell[slices.Min(nodes)] += work[i]
	}
	return slices.Max(slices.Collect(maps.Values(byCell)))
}

func TestZipfTrafficIsEvenedAndThenNothingMoves(t *testing.T) {
	for _, size := range []struct{ cells, shards int }{{4, 48}, {16, 48}, {16, 96}} {
		var before, after, moves []float64
		for seed := range uint64(21) {
			random, work, total := rand.New(rand.NewPCG(seed, 1)), make([]float64, size.shards), 0.0
			for tenant := range 40_000 {
				w := 30_000 * math.Pow(float64(tenant+1), -0.99)
				work[random.IntN(size.shards)] += w
				total += w
			}
			// No placement can do better than this.
			least := max(total/float64(size.cells), slices.Max(work))
			nodes, groups := cellsOf(size.cells, size.shards)
			before = append(before, busiestCell(groups, work)/least)
			moved := 0.0
			for next := groups; next != nil; next = Relieve(nodes, groups, steady(work, 0, leastPeriods), roomy) {
				for i := range next {
					if slices.Min(next[i]) != slices.Min(groups[i]) {
						moved++
					}
				}
				if moved > float64(size.shards) {
					t.Fatalf("%+v, seed %d: it does not come to rest", size, seed)
				}
				groups = next
			}
			after, moves = append(after, busiestCell(groups, work)/least), append(moves, moved)
			if !slices.EqualFunc(ArrangeWithinCells(nodes, groups), groups, slices.Equal) {
				t.Errorf("%+v, seed %d: a new controller would move shards", size, seed)
			}
		}
		for _, figures := range [][]float64{before, after, moves} {
			slices.Sort(figures)
		}
		t.Logf("%+v: median and worst: before %.2f, %.2f; after %.2f, %.2f; moves %.0f, %.0f",
			size, before[10], before[20], after[10], after[20], moves[10], moves[20])
		if after[20] > 1.25 {
			t.Errorf("%+v: a cell is left with %.2f times its share", size, after[20])
		}
	}
}

func TestOnlyLastingLoadMovesAShardAndOnlyToWhereItFits(t *testing.T) {
	nodes, groups := cellsOf(2, 4)
	skewed := []float64{9000, 3000, 1000, 1000}
	interrupted := steady(skewed, 0, leastPeriods)
	interrupted[0].Work[2] = 0
	tight := func(string) Disk { return Disk{Stored: 3 << 20, Spare: 1 << 20} }
	for name, c := range map[string]struct {
		weights []Weight
		disks   func(string) Disk
		moves   bool
	}{
		"it has lasted":           {steady(skewed, 1<<20, leastPeriods), roomy, true},
		"it was interrupted":      {interrupted, roomy, false},
		"the region is quiet":     {steady([]float64{90, 30, 10, 10}, 0, MostPeriods), roomy, false},
		"large shards, briefly":   {steady(skewed, 1<<30, 3*leastPeriods), roomy, false},
		"large shards, for long":  {steady(skewed, 1<<40, MostPeriods), roomy, true},
		"the other disk is tight": {steady(skewed, 1<<20, MostPeriods), tight, false},
	} {
		if got := Relieve(nodes, groups, c.weights, c.disks); (got != nil) != c.moves {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestShardsLeaveALargeOneOnlyOnceItsDisksAreFilling(t *testing.T) {
	nodes, groups := cellsOf(2, 6)
	weights := steady(make([]float64, 6), 1<<30, leastPeriods)
	weights[0].Bytes = 5 << 30
	disksOf := func(size int64) func(string) Disk {
		return func(node string) Disk {
			if slices.Contains(groups[0], node) {
				return Disk{Stored: 7 << 30, Spare: size - 7<<30}
			}
			return Disk{Stored: 3 << 30, Spare: size - 3<<30}
		}
	}
	if got := Relieve(nodes, groups, weights, disksOf(100<<30)); got != nil {
		t.Errorf("on large disks: %v", got)
	}
	got := Relieve(nodes, groups, weights, disksOf(10<<30))
	if want := slices.Concat(groups[:1], groups[5:], groups[2:]); !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("on small disks: %v", got)
	}
}

// relieveFully goes on until nothing moves.
func relieveFully(t *testing.T, nodes []Node, groups [][]string, weights []Weight) [][]string {
	for range 50 {
		next := Relieve(nodes, groups, weights, roomy)
		if next == nil {
			return groups
		}
		groups = next
	}
	t.Fatal("shards keep moving")
	return nil
}

func TestAGiantGetsACellOfItsOwn(t *testing.T) {
	for _, shards := range []int{48, 192, 768} {
		nodes, groups := cellsOf(4, shards)
		work := make([]float64, shards)
		for i := range work {
			work[i] = float64(i % 3 * 60_000 / shards) // A third of them are idle.
		}
		work[1] = 40_000
		after := relieveFully(t, nodes, groups, steady(work, 1<<20, leastPeriods))
		if !slices.Equal(after[1], groups[1]) {
			t.Errorf("of %d shards, the giant moved", shards)
		}
		for i, placed := range after {
			if i != 1 && slices.Contains(after[1], placed[0]) {
				t.Fatalf("shard %d of %d still shares the giant's cell", i, shards)
			}
		}
	}
}

func TestABurstGetsNoCellOfItsOwn(t *testing.T) {
	nodes, groups := cellsOf(4, 48)
	weights := steady(make([]float64, 48), 1<<20, leastPeriods)
	weights[1].Work = []float64{40_000, 40_000, 0, 0}
	if Relieve(nodes, groups, weights, roomy) != nil {
		t.Error("shards moved")
	}
}

func TestManySmallShardsAreEvenedToo(t *testing.T) {
	const shards = 768
	nodes, groups := cellsOf(4, shards)
	work := make([]float64, shards)
	for i := range work {
		work[i] = 100
		if i < shards/4 {
			work[i] = 150
		}
	}
	after := relieveFully(t, nodes, groups, steady(work, 1<<20, leastPeriods))
	if before, now := busiestCell(groups, work), busiestCell(after, work); now > before*0.85 {
		t.Errorf("the busiest cell went from %.2f to %.2f", before, now)
	}
}
