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
