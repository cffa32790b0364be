package placement

// pairSize is the nodes of two cells that share their followers.
const pairSize = 2 * Replicas

// overPairs places shards on cells that are joined in pairs. A pair has two leaders and four followers, and each leader's
// shards use every two of the four. A dead follower's reads then fall on three nodes instead of one, and a dead leader's
// shards on four. The price is that a leader has four Raft peers, and a follower two leaders.
//
// It takes no account of zones, or of where the shards are now.
func (r *region) overPairs(shards int) [][]string {
	followers := [...][2]int{{1, 2}, {2, 4}, {4, 5}, {5, 1}, {1, 4}, {2, 5}, {2, 1}, {4, 2}, {5, 4}, {1, 5}, {4, 1}, {5, 2}}
	pairs, goal := len(r.nodes)/pairSize, make([][]string, shards)
	for id := range goal {
		first, place := id%pairs*pairSize, id/pairs
		two := followers[place/2%len(followers)]
		goal[id] = r.names([]int{first + place%2*Replicas, first + two[0], first + two[1]})
	}
	return goal
}
