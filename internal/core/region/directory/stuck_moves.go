package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/health"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// A group's placement changes one node at a time, so a move that never ends would keep the group from being repaired.
// Such a move is given up: the placement goes back to the group's voters, none of which has left, since a group adds
// before it removes. That is itself a change of one node, so it is safe even if the move has just succeeded.

const (
	// movePatience is how long a move may make no progress.
	movePatience = 20 * time.Second
	// The node is then given no replica for a while, and for twice as long after each further failure.
	shortestStuckRest = 30 * time.Second
	longestStuckRest  = 16 * shortestStuckRest
)

// moveUnderWay is a node that is placed in a group and does not vote yet.
type moveUnderWay struct {
	to string
	// sent and received are the latest counts of chunks at its two ends.
	sent, received uint64
	progressAt     machine.Instant
}

// stuck is what the controller remembers of the moves to one node that it has given up, since one last succeeded.
type stuck struct {
	rest  time.Duration
	until machine.Instant
}

func (s *stuck) note(now machine.Instant) {
	if now >= s.until { // Moves that fail together count once.
		s.rest = min(max(2*s.rest, shortestStuckRest), longestStuckRest)
		s.until = now.Add(s.rest)
	}
}

// lately covers the rest, and the next try.
func (s *stuck) lately(now machine.Instant) bool {
	return s.rest > 0 && now < s.until.Add(2*movePatience)
}

// giveUpMoves returns the change that ends the moves which get nowhere.
func (st *controller) giveUpMoves() *clusterMap {
	change, before := &clusterMap{}, st.moves
	st.moves = map[uint32]moveUnderWay{}
	if st.Level() < release.Rolling {
		return change // Some nodes may not count their chunks.
	}
	for _, g := range st.clusterMap().Groups {
		s, move := st.sighting(g.Id), before[g.Id]
		if g.Unsure || !s.replica.GetLeading() {
			continue
		}
		if c := st.contacts[move.to]; c != nil && slices.Contains(s.replica.Voters, move.to) {
			c.stuck = stuck{}
		}
		coming, leaving := without(g.Nodes, s.replica.Voters), without(s.replica.Voters, g.Nodes)
		if len(coming) != 1 || len(leaving) > 1 || st.votes(coming[0], g.Id) {
			continue
		}
		st.moves[g.Id] = st.follow(move, s.node, coming[0])
		nodes := append(without(g.Nodes, coming), leaving...)
		if st.mayReturnTo(g, nodes) && st.givesUp(g, leaving) {
			st.m.Log().Warn("giving up a replica's move", "group", g.Id, "to", coming[0])
			change.Groups = append(change.Groups, &group{Id: g.Id, Nodes: nodes})
			delete(st.moves, g.Id)
		}
	}
	return change
}

// follow brings a move's progress up to date. Waiting its turn behind other copies counts as progress, at either end,
// but at the sender only until it has had a turn and failed.
func (st *controller) follow(was moveUnderWay, from, to string) moveUnderWay {
	sender := st.contacts[from].report
	move := moveUnderWay{to: to, sent: sender.GetChunksCopied(), progressAt: was.progressAt}
	if c := st.contacts[to]; c != nil {
		move.received = c.report.GetChunksCopied()
	}
	failing := slices.Contains(sender.GetCopiesFailingTo(), to)
	if move.to != was.to || move.received != was.received || move.sent != was.sent && !failing {
		move.progressAt = st.m.Now()
	}
	return move
}

// givesUp decides on a group's move, and holds it against the newcomer if it is stuck.
func (st *controller) givesUp(g *group, leaving []string) bool {
	now, move := st.m.Now(), st.moves[g.Id]
	c := st.reporting(move.to)
	stalled := now.Sub(move.progressAt) >= movePatience
	// A move that replaces a sound voter only rebalances, and a repair of its group would have to wait for it.
	repairWaits := st.damaged(g) && len(leaving) == 1 && !st.needsReplacing(leaving[0])
	switch {
	case c == nil:
		return stalled && repairWaits // A node that is down is otherwise waited for, until Config.ReplaceAfter.
	case c.health().Cause == health.Undialable:
		return true
	case stalled:
		c.stuck.note(now)
		return true
	}
	return repairWaits && c.health().Sick
}

// votes reports whether a node says that it is a voter of a group. The leader that knows otherwise may be a stale one.
func (st *controller) votes(name string, id uint32) bool {
	return slices.Contains(st.contacts[name].replicaOf(id).GetVoters(), name)
}

func (st *controller) mayReturnTo(g *group, nodes []string) bool {
	stranger := func(name string) bool { return findMember(st.clusterMap(), name) == nil }
	return !slices.ContainsFunc(nodes, stranger) && (g.Id != uint32(replica.DirectoryGroup) || st.mayReseat(nodes))
}
