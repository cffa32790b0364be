package replica

import (
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// picture is what a copy can tell of its group, from its own disk and the answers that it has so far.
type picture struct {
	// mark is of the last Restart that is known to be committed. Copies without it are disregarded.
	mark    uint32
	main    *replicapb.Report // the copy that says so
	running bool              // that copy has compared logs
	// voters are all who may be: those of the newest roster that is known to be committed, and of the
	// later ones in the best log, since those may be committed without that copy knowing.
	voters []string
}

func (g *Group) picture() picture {
	copies := g.reportsAround(union(g.placement, g.newcomers()))
	if !slices.ContainsFunc(copies, func(r *replicapb.Report) bool { return r.LastIndex != 0 }) {
		// Nobody that this copy knows of holds anything, but somebody who knows of it may.
		copies = g.reportsAround(slices.Sorted(maps.Keys(g.reports)))
	}
	main := mainLine(copies)
	p := picture{mark: lastMark(main.Lineage), main: main, running: !main.Suspect}

	roster, best := main.Roster, main
	for _, r := range copies {
		if !holdsMark(r, p.mark) {
			continue
		}
		if r.Roster.GetIndex() > roster.GetIndex() {
			roster = r.Roster
		}
		if lastOf(best).before(lastOf(r)) {
			best = r
		}
	}
	p.voters = roster.GetVoters()
	for _, later := range best.Pending {
		if later.Index > roster.GetIndex() {
			p.voters = union(p.voters, later.Voters)
		}
	}
	return p
}

// newcomers returns the nodes that count this copy as a voter, in a later roster of the same lineage.
// Ordinarily it hears of them from the voters that it knows. But on an operator's word it may go on
// without those, and would then erase the only copy that has what was committed since.
func (g *Group) newcomers() (nodes []string) {
	if !g.vouched && !g.host.Vouched() {
		return nil
	}
	own := g.report()
	for _, node := range slices.Sorted(maps.Keys(g.reports)) {
		if r := g.answer(node); r != nil && r.Roster.GetIndex() > own.Roster.GetIndex() &&
			slices.Contains(r.Roster.Voters, g.host.name) && holdsMark(r, lastMark(own.Lineage)) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// reportsAround returns this copy's own report, the answers of some nodes, and those of every voter that
// any of them names. Other reports may be from copies that have left the group.
func (g *Group) reportsAround(nodes []string) (copies []*replicapb.Report) {
	nodes = union([]string{g.host.name}, nodes)
	for i := 0; i < len(nodes); i++ {
		r := g.answer(nodes[i])
		if i == 0 {
			r = g.report()
		} else if r == nil {
			continue
		}
		copies = append(copies, r)
		nodes = union(nodes, r.Roster.GetVoters())
		for _, later := range r.Pending {
			nodes = union(nodes, later.Voters)
		}
	}
	return copies
}

// answer returns a node's report, if it was written in this era and since this copy became suspect.
func (g *Group) answer(node string) *replicapb.Report {
	if r := g.reports[node]; r.GetEcho() == g.nonce && r.Era.GetNumber() == g.era() {
		return r
	}
	return nil
}

func lastOf(r *replicapb.Report) position { return position{r.LastTerm, r.LastIndex} }
