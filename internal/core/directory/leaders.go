package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/placement"
)

// One node leads all of a cell's shards, since that takes the fewest packets and syncs. But a node has one loop
// however many cores it has, and on a large machine the leader's loop fills while most of its cores are idle.
// The controller then deals that node's leaderships out among the replicas, which gives the cell three loops.
//
// Only the controller's goal remembers this. When that is made anew the leaderships are gathered, and are
// dealt out again if the load is still there.
const (
	// A loop is crowded from this share of its time, when writes begin to queue for it.
	crowdedLoop = 0.6
	// A node that uses more than this share of its cores is short of those, and more leaders would only cost it more.
	spareCores      = 1.0 / 3
	crowdedPatience = 10 * time.Second
	// Three loops that are this idle fit into one without crowding it.
	idleLoop = crowdedLoop / 4
)

// shareLeaders changes the goal, which move then carries out.
func (st *steward) shareLeaders() {
	g, windows := &st.goal, st.balance.windows
	throughout := func(span time.Duration, holds func(window) bool) bool {
		return len(windows) >= int(span/loadWindow) && !slices.ContainsFunc(latest(windows, span), func(w window) bool { return !holds(w) })
	}
	idle := true
	for _, n := range g.nodes {
		if throughout(crowdedPatience, func(w window) bool { return w.loop[n.Name] > crowdedLoop && w.busy[n.Name] < spareCores }) &&
			placement.DealLeaders(g.groups[:st.config.Shards], n.Name) {
			st.m.Log().Info("a node's loop is crowded; dealing out its leaderships", "leader", n.Name)
			g.dealt = true
		}
		idle = idle && throughout(longestPatience, func(w window) bool { return w.loop[n.Name] < idleLoop })
	}
	if g.dealt && idle {
		st.m.Log().Info("the loops are idle; gathering the leaderships")
		*g = goal{}
	}
}
