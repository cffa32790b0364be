package placement

import (
	"cmp"
	"slices"
)

// tolerancePercent is how far a cell may be from its fair share before shards change cells. Such a
// change moves all three replicas, so it is not made for a small gain; but once begun it goes on until
// the cells are even, which leaves room before the next.
const tolerancePercent = 10

// assign gives each shard to the cell that has most of it.
func assign(cells []*cell, shards []*shard) {
	cellOf := map[int]*cell{}
	for _, c := range cells {
		for _, n := range c.nodes {
			cellOf[n] = c
		}
	}
	var homeless []*shard
	for _, s := range shards {
		n, found := best(s.nodes, func(n int) []int { return []int{cellOf[n].replicasOf(s), -cellOf[n].weight} })
		if found {
			cellOf[n].add(s)
		} else {
			homeless = append(homeless, s)
		}
	}
	house(cells, homeless)
}

// house gives each cell a contiguous run of the shards that have no replica yet.
func house(cells []*cell, shards []*shard) {
	quota := map[*cell]int{}
	for range shards {
		c := emptiest(cells)
		c.weight++
		quota[c]++
	}
	for _, c := range cells {
		c.weight -= quota[c]
		for _, s := range shards[:quota[c]] {
			c.add(s)
		}
		shards = shards[quota[c]:]
	}
}

func allInUse(cells []*cell) bool {
	return !slices.ContainsFunc(cells, func(c *cell) bool { return c.weight == 0 })
}

func even(cells []*cell) bool {
	weight, capacity := 0, totalCapacity(cells)
	for _, c := range cells {
		weight += c.weight
	}
	return !slices.ContainsFunc(cells, func(c *cell) bool {
		has, fair := c.weight*capacity, weight*c.capacity
		return 100*max(has-fair, fair-has) > tolerancePercent*fair
	})
}

// shift moves one shard to the emptiest cell, if that lowers the sum of weight²/capacity over the
// cells. The sum is least when weights are in proportion to capacities, and it cannot fall for ever.
func shift(cells []*cell) bool {
	to := emptiest(cells)
	fullest := slices.Clone(cells)
	slices.SortStableFunc(fullest, func(a, b *cell) int {
		return cmp.Compare((2*b.weight-1)*a.capacity, (2*a.weight-1)*b.capacity)
	})
	for _, from := range fullest {
		if (2*from.weight-1)*to.capacity <= (2*to.weight+1)*from.capacity {
			break
		}
		s, found := best(from.shards, func(s *shard) []int { return []int{to.replicasOf(s) - from.replicasOf(s)} })
		if found {
			from.remove(s)
			to.add(s)
			return true
		}
	}
	return false
}

func emptiest(cells []*cell) *cell {
	return slices.MinFunc(cells, func(a, b *cell) int {
		return cmp.Compare((2*a.weight+1)*b.capacity, (2*b.weight+1)*a.capacity)
	})
}

func (c *cell) add(s *shard) {
	c.shards = append(c.shards, s)
	c.weight++
}

func (c *cell) remove(s *shard) {
	c.shards = slices.DeleteFunc(c.shards, func(other *shard) bool { return other == s })
	c.weight--
}

func (c *cell) replicasOf(s *shard) (replicas int) {
	for _, n := range s.nodes {
		if slices.Contains(c.nodes, n) {
			replicas++
		}
	}
	return replicas
}
