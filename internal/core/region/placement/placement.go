// Package placement decides which nodes should hold each shard, and which of them should lead it.
// It is pure: the same nodes and groups give the same answer.
//
// Nodes are gathered into cells, of three where the numbers allow, and a shard lives wholly inside
// one cell. So a node replicates to two peers however large the region is, and everything that it
// sends to one of them can share a packet.
//
// An arrangement has these properties, in order of precedence:
//   - a shard has three replicas on different nodes, over as many zones as there are;
//   - cells have shards in proportion to what they can hold, and a cell's nodes share its replicas evenly,
//     while as few as possible lead them;
//   - what is already in place stays, so arranging an arrangement changes nothing.
//
// Relieve then moves shards out of the cells that have too much work or too many bytes, and leaves a cell to itself
// for a shard that fills one.
package placement

import (
	"cmp"
	"slices"
)

// Replicas is how many replicas a group has, in a region of at least that many nodes.
const Replicas = 3

// Node may hold replicas. A node without a zone is taken to fail on its own.
type Node struct {
	Name, Zone string
}

// Compare orders names so that "east-2" comes before "east-10". Cells are first cut in this order,
// which gives two regions that number their nodes alike the same layout.
func Compare(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// Arrange takes the nodes that hold each group, the leader first, and returns those that should. Replicas on nodes
// that are not given are moved to those that are, of which there must be at least one.
func Arrange(nodes []Node, groups [][]string) [][]string { return arrange(nodes, groups, even) }

// ArrangeWithinCells is Arrange for shards that Relieve has placed. It evens their numbers only if a cell has none.
func ArrangeWithinCells(nodes []Node, groups [][]string) [][]string {
	return arrange(nodes, groups, allInUse)
}

func arrange(nodes []Node, groups [][]string, evenEnough func([]*cell) bool) [][]string {
	r := newRegion(nodes)
	shards := r.shards(groups)
	// Cells are read from the placement, so an arrangement can reveal better cells than those that
	// it was made from. Go on until it does not, which is nearly always at the second pass.
	const passes = 8
	var goal [][]string
	for range passes {
		cells := r.formCells(shards)
		assign(cells, shards)
		if !evenEnough(cells) {
			for shift(cells) {
			}
		}
		last := goal
		goal = r.settle(cells, shards)
		if slices.EqualFunc(last, goal, slices.Equal) {
			break
		}
	}
	return goal
}

// settle puts each shard on nodes of its cell, and returns their names.
func (r *region) settle(cells []*cell, shards []*shard) [][]string {
	for _, c := range cells {
		r.spreadReplicas(c)
		gatherLeaders(c)
	}
	groups := make([][]string, len(shards))
	for i, s := range shards {
		groups[i] = r.names(s.nodes)
	}
	return groups
}

// Mend returns nodes for a group that belongs to no cell: as many of its present ones as the zones
// allow, and then the first others that fit.
func Mend(nodes []Node, present []string) []string {
	r := newRegion(nodes)
	candidates := r.indexes(present)
	for n := range r.nodes {
		candidates = append(candidates, n)
	}
	return r.names(r.choose(candidates))
}

// region knows nodes by their index in Compare's order.
type region struct {
	nodes    []Node
	index    map[string]int
	zone     []int // by node
	zones    int
	replicas int
	perZone  int // the most replicas of a group that one zone may hold
}

type shard struct {
	id    int
	nodes []int
}

func newRegion(nodes []Node) *region {
	r := &region{nodes: slices.Clone(nodes), index: map[string]int{}, replicas: min(Replicas, len(nodes))}
	slices.SortFunc(r.nodes, func(a, b Node) int { return Compare(a.Name, b.Name) })
	numbers := map[string]int{}
	for i, n := range r.nodes {
		if _, seen := numbers[n.Zone]; !seen || n.Zone == "" {
			numbers[n.Zone] = r.zones
			r.zones++
		}
		r.index[n.Name] = i
		r.zone = append(r.zone, numbers[n.Zone])
	}
	r.perZone = (r.replicas + r.zones - 1) / r.zones
	return r
}

func (r *region) shards(groups [][]string) []*shard {
	shards := make([]*shard, len(groups))
	for i, names := range groups {
		shards[i] = &shard{id: i, nodes: r.indexes(names)}
	}
	return shards
}

func (r *region) indexes(names []string) (nodes []int) {
	for _, name := range names {
		if n, ok := r.index[name]; ok {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (r *region) names(nodes []int) (names []string) {
	for _, n := range nodes {
		names = append(names, r.nodes[n].Name)
	}
	return names
}

// fits reports whether a group on these nodes may have a replica on n as well.
func (r *region) fits(nodes []int, n int) bool {
	inZone := 0
	for _, other := range nodes {
		if other == n {
			return false
		}
		if r.zone[other] == r.zone[n] {
			inZone++
		}
	}
	return len(nodes) < r.replicas && inZone < r.perZone
}

// choose takes each candidate that fits, in order.
func (r *region) choose(candidates []int) (nodes []int) {
	for _, n := range candidates {
		if r.fits(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// best returns the item of the highest rank, the first of equals. Items with no rank are passed over.
func best[T any](items []T, rank func(T) []int) (winner T, found bool) {
	var highest []int
	for _, item := range items {
		if r := rank(item); r != nil && (!found || slices.Compare(r, highest) > 0) {
			winner = item
			highest = r
			found = true
		}
	}
	return winner, found
}
