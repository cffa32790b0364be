package placement

import (
	"cmp"
	"slices"
)

// cell is a few nodes and the shards that live on them alone.
type cell struct {
	nodes    []int
	capacity int
	shards   []*shard
	// weight counts its shards, and those that it is about to be given.
	weight int
}

// formCells puts every node in a cell, keeping together the nodes that already share shards.
func (r *region) formCells(shards []*shard) []*cell {
	cells, loose := r.keepCells(shards)
	ties := newTies(len(r.nodes), shards)
	for {
		nodes := r.gather(loose, ties)
		if len(nodes) < r.replicas {
			break
		}
		cells = append(cells, &cell{nodes: nodes})
		loose = slices.DeleteFunc(loose, func(n int) bool { return slices.Contains(nodes, n) })
	}
	slices.SortFunc(cells, func(a, b *cell) int { return cmp.Compare(slices.Min(a.nodes), slices.Min(b.nodes)) })
	for _, n := range loose {
		home, _ := best(cells, func(c *cell) []int {
			gain := r.capacity(append(slices.Clone(c.nodes), n)) - r.capacity(c.nodes)
			return []int{ties.between(n, c.nodes), gain, -len(c.nodes)}
		})
		home.nodes = append(home.nodes, n)
	}
	for _, c := range cells {
		slices.Sort(c.nodes)
		c.capacity = r.capacity(c.nodes)
	}
	return cells
}

func totalCapacity(cells []*cell) (capacity int) {
	for _, c := range cells {
		capacity += c.capacity
	}
	return capacity
}

// keepCells makes cells of the trios that hold the most shards, and returns the nodes left over.
func (r *region) keepCells(shards []*shard) (cells []*cell, loose []int) {
	var trios [][Replicas]int
	held := map[[Replicas]int]int{}
	for _, s := range shards {
		if nodes := r.choose(s.nodes); len(nodes) == Replicas {
			slices.Sort(nodes)
			trio := [Replicas]int(nodes)
			held[trio]++
			if held[trio] == 1 {
				trios = append(trios, trio)
			}
		}
	}
	slices.SortStableFunc(trios, func(a, b [Replicas]int) int { return cmp.Compare(held[b], held[a]) })
	taken := make([]bool, len(r.nodes))
	for _, t := range trios {
		if !taken[t[0]] && !taken[t[1]] && !taken[t[2]] {
			taken[t[0]], taken[t[1]], taken[t[2]] = true, true, true
			cells = append(cells, &cell{nodes: t[:]})
		}
	}
	for n := range r.nodes {
		if !taken[n] {
			loose = append(loose, n)
		}
	}
	return cells, loose
}

// gather picks loose nodes for one new cell. Drawing on the fullest zones leaves the most cells to be made.
func (r *region) gather(loose []int, ties ties) (nodes []int) {
	left := make([]int, r.zones)
	for _, n := range loose {
		left[r.zone[n]]++
	}
	for {
		n, found := best(loose, func(n int) []int {
			if !r.fits(nodes, n) {
				return nil
			}
			return []int{ties.between(n, nodes), min(len(ties[n]), 1), left[r.zone[n]]}
		})
		if !found {
			return nodes
		}
		nodes = append(nodes, n)
	}
}

// capacity says how many shards the nodes can hold if none has more than six replicas. That is two
// for each node, unless a zone has too few nodes to take its part of every shard.
func (r *region) capacity(nodes []int) int {
	const each = 6
	inZone := map[int]int{}
	for _, n := range nodes {
		inZone[r.zone[n]]++
	}
	for shards := each * len(nodes) / r.replicas; ; shards-- {
		room := 0
		for _, count := range inZone {
			room += min(each*count, r.perZone*shards)
		}
		if room >= r.replicas*shards {
			return shards
		}
	}
}

// ties counts, for each pair of nodes, the shards that both hold.
type ties []map[int]int

func newTies(nodes int, shards []*shard) ties {
	t := make(ties, nodes)
	for _, s := range shards {
		for _, a := range s.nodes {
			if t[a] == nil {
				t[a] = map[int]int{}
			}
			for _, b := range s.nodes {
				t[a][b]++
			}
		}
	}
	return t
}

func (t ties) between(n int, others []int) (shards int) {
	for _, other := range others {
		shards += t[n][other]
	}
	return shards
}
