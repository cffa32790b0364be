package placement

import (
	"cmp"
	"slices"
)

// spreadReplicas puts every replica of the cell's shards on the cell's nodes, evenly.
func (r *region) spreadReplicas(c *cell) {
	load := map[int]int{}
	for _, s := range c.shards {
		s.nodes = r.choose(slices.DeleteFunc(s.nodes, func(n int) bool { return !slices.Contains(c.nodes, n) }))
		for _, n := range s.nodes {
			load[n]++
		}
	}
	for _, s := range c.shards {
		kept := len(s.nodes)
		s.nodes = r.choose(append(s.nodes, lightestFirst(c.nodes, load)...))
		for _, n := range s.nodes[kept:] {
			load[n]++
		}
	}
	for r.level(c, load) {
	}
}

// level moves one replica from a heavier node to a lighter one, if that narrows the gap between them.
func (r *region) level(c *cell, load map[int]int) (moved bool) {
	order := lightestFirst(c.nodes, load)
	for i, from := range slices.Backward(order) {
		for _, to := range order[:i] {
			for _, s := range c.shards {
				if load[from]-load[to] > 1 && r.moveReplica(s, from, to) {
					load[from], load[to] = load[from]-1, load[to]+1
					return true
				}
			}
		}
	}
	return false
}

func (r *region) moveReplica(s *shard, from, to int) (moved bool) {
	at := slices.Index(s.nodes, from)
	if at < 0 || !r.fits(slices.Delete(slices.Clone(s.nodes), at, at+1), to) {
		return false
	}
	s.nodes[at] = to
	return true
}

// gatherLeaders has as few nodes as it can lead the cell's shards, and those that already lead the most.
// A leader's shards share its rounds, its clients' packets and its link to the other region, so three
// leaders would need three times as many of each. The others are left free to serve reads.
func gatherLeaders(c *cell) {
	led := map[int]int{}
	for _, s := range c.shards {
		led[s.nodes[0]]++
	}
	for _, s := range c.shards {
		slices.SortFunc(s.nodes, func(a, b int) int { return cmp.Or(cmp.Compare(led[b], led[a]), cmp.Compare(a, b)) })
	}
}

func lightestFirst(nodes []int, load map[int]int) []int {
	order := slices.Clone(nodes)
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(load[a], load[b]) })
	return order
}
