package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// nodesIn returns a node for each letter, which is its zone; a dot has none.
func nodesIn(zones string) (nodes []Node) {
	for i, z := range zones {
		nodes = append(nodes, Node{Name: fmt.Sprint("n", i), Zone: strings.Trim(string(z), ".")})
	}
	return nodes
}

func plain(n int) []Node { return nodesIn(strings.Repeat(".", n)) }

func fresh(nodes []Node, shards int) [][]string {
	return Arrange(nodes, make([][]string, shards))
}

type tally struct{ replicas, leaders, peers []int }

func count(nodes []Node, layout [][]string) (t tally) {
	replicas, leaders, peers := map[string]int{}, map[string]int{}, map[string]map[string]bool{}
	for _, names := range layout {
		leaders[names[0]]++
		for _, a := range names {
			if replicas[a]++; peers[a] == nil {
				peers[a] = map[string]bool{}
			}
			for _, b := range names {
				peers[a][b] = true
			}
		}
	}
	for _, n := range nodes {
		t.replicas, t.leaders = append(t.replicas, replicas[n.Name]), append(t.leaders, leaders[n.Name])
		t.peers = append(t.peers, max(0, len(peers[n.Name])-1))
	}
	return t
}

func spread(counts []int) int { return slices.Max(counts) - slices.Min(counts) }

// copied counts the replicas that must be made to get from one layout to another.
func copied(from, to [][]string) (n int) {
	for i := range to {
		for _, name := range to[i] {
			if !slices.Contains(from[i], name) {
				n++
			}
		}
	}
	return n
}

func TestNewRegionsAreEvenAndHaveFewPeersAndLeaders(t *testing.T) {
	for _, c := range []struct{ nodes, shards, peers, leaders int }{
		{1, 8, 0, 1}, {2, 8, 1, 1}, {3, 64, 2, 1}, {4, 64, 3, 2}, {5, 64, 4, 3}, {7, 64, 3, 3}, {8, 64, 3, 4},
		{12, 96, 2, 4}, {100, 1024, 3, 34}, {1000, 4096, 3, 334},
	} {
		nodes := plain(c.nodes)
		got := count(nodes, fresh(nodes, c.shards))
		leaders := len(slices.DeleteFunc(slices.Clone(got.leaders), func(led int) bool { return led == 0 }))
		if spread(got.replicas) > 1 || leaders > c.leaders || slices.Max(got.peers) > c.peers {
			t.Errorf("%d nodes, %d shards: %+v", c.nodes, c.shards, got)
		}
	}
}

func TestCellsHoldContiguousShardsInTheNodesOrder(t *testing.T) {
	for shard, names := range fresh(plain(12), 48) {
		first := shard / 12 * 3
		want := []string{fmt.Sprint("n", first), fmt.Sprint("n", first+1), fmt.Sprint("n", first+2)}
		if !slices.Equal(slices.SortedFunc(slices.Values(names), Compare), want) {
			t.Errorf("shard %d is on %v, not %v", shard, names, want)
		}
	}
}

func TestGrowingMovesNoMoreThanTheNewNodesHold(t *testing.T) {
	for _, c := range [][2]int{{3, 4}, {3, 6}, {6, 12}, {12, 15}, {99, 102}} {
		before := fresh(plain(c[0]), 1020)
		after := Arrange(plain(c[1]), before)
		got, least := count(plain(c[1]), after), 0
		for _, n := range got.replicas[c[0]:] {
			least += n
		}
		if copied(before, after) != least || spread(got.replicas) > 1 || slices.Max(got.peers) > 3 {
			t.Errorf("%v: copied %d, need %d; %+v", c, copied(before, after), least, got)
		}
	}
}

func TestALostNodeIsRebuiltOnSeveralAndItsCellComesBack(t *testing.T) {
	nodes := plain(12)
	whole := fresh(nodes, 96)
	mended := Arrange(nodes[1:], whole)
	receivers := map[string]bool{}
	for i := range whole[:24] {
		for _, name := range mended[i] {
			if !slices.Contains(whole[i], name) {
				receivers[name] = true
			}
		}
	}
	if len(receivers) < 3 {
		t.Errorf("only %v rebuild", slices.Sorted(maps.Keys(receivers)))
	}
	got := count(nodes, Arrange(nodes, mended))
	if spread(got.replicas) > 4 || slices.Max(got.peers) > 2 {
		t.Errorf("after its return: %+v", got)
	}
}

func TestMendKeepsWhatTheZonesAllow(t *testing.T) {
	if got := Mend(nodesIn("aabbc"), []string{"n1", "n0", "n3"}); !slices.Equal(got, []string{"n1", "n3", "n4"}) {
		t.Error(got)
	}
}

func TestAnyHistoryEndsInASoundAndStableLayout(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := nodesIn(rapid.StringMatching(`\.{3,20}|[ab]{3,12}|[abc]{3,20}|[a-e.]{3,20}`).Draw(t, "zones"))
		groups := make([][]string, rapid.IntRange(1, 100).Draw(t, "shards"))
		for range 4 {
			nodes := rapid.Permutation(all).Draw(t, "order")[:rapid.IntRange(3, len(all)).Draw(t, "nodes")]
			layout := Arrange(nodes, groups)
			for i, names := range layout {
				checkZones(t, nodes, names)
				groups[i] = names
			}
			if again := Arrange(nodes, groups); !slices.EqualFunc(layout, again, slices.Equal) {
				t.Fatalf("arranging again changed\n%v to\n%v", layout, again)
			}
		}
	})
}

func checkZones(t *rapid.T, nodes []Node, names []string) {
	all, used, held := map[string]bool{}, map[string]bool{}, 0
	for _, n := range nodes {
		zone := n.Zone
		if zone == "" {
			zone = n.Name
		}
		if all[zone] = true; slices.Contains(names, n.Name) {
			used[zone] = true
			held++
		}
	}
	if len(names) != Replicas || held != Replicas || len(used) != min(Replicas, len(all)) {
		t.Fatalf("a shard is on %v of %v", names, nodes)
	}
}

func BenchmarkArrange(b *testing.B) {
	nodes := plain(1000)
	groups := fresh(nodes, 4096)
	b.Run("new", func(b *testing.B) {
		for b.Loop() {
			fresh(nodes, 4096)
		}
	})
	b.Run("one lost", func(b *testing.B) {
		for b.Loop() {
			Arrange(nodes[1:], groups)
		}
	})
}
