package replica

import (
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// picture is what a replica can tell of its group, from its own disk and the answers that it has so far.
type picture struct {
	// restartID is of the last Restart that is known to be committed. Replicas without it are disregarded.
	restartID uint64
	main      *replicapb.Report // the replica that says so
	running   bool              // that replica has compared logs
	// voters are all who may be: those of the newest membership that is known to be committed, and of the
	// later ones in the best log, since those may be committed without that replica knowing.
	voters []string
	// informant is the replica that knows that membership to be committed.
	informant *replicapb.Report
}

func (vf *verifier) picture() picture {
	replicas := vf.reportsAround(union(vf.placement, vf.newcomers()))
	if !slices.ContainsFunc(replicas, func(r *replicapb.Report) bool { return r.LastIndex != 0 }) {
		// Nobody that this replica knows of holds anything, but somebody who knows of it may.
		replicas = vf.reportsAround(slices.Sorted(maps.Keys(vf.reports)))
	}
	main := mainLine(replicas)
	p := picture{restartID: wal.LastRestartID(main.Lineage), main: main, running: !main.Suspect, informant: main}

	best := main
	for _, r := range replicas {
		if !holdsRestartID(r, p.restartID) {
			continue
		}
		if r.Membership.GetIndex() > p.informant.Membership.GetIndex() {
			p.informant = r
		}
		if lastOf(best).before(lastOf(r)) {
			best = r
		}
	}
	membership := p.informant.Membership
	p.voters = membership.GetVoters()
	for _, later := range best.Pending {
		if later.Index > membership.GetIndex() {
			p.voters = union(p.voters, later.Voters)
		}
	}
	return p
}

// newcomers returns the nodes that count this replica as a voter, in a later membership of the same lineage.
// Ordinarily it hears of them from the voters that it knows. But on an operator's word it may go on
// without those, and would then erase the only replica that has what was committed since.
func (vf *verifier) newcomers() (nodes []string) {
	if !vf.vouched && !vf.Vouched() {
		return nil
	}
	own := vf.report()
	for _, node := range slices.Sorted(maps.Keys(vf.reports)) {
		if r := vf.answer(node); r != nil && r.Membership.GetIndex() > own.Membership.GetIndex() &&
			slices.Contains(r.Membership.Voters, vf.host.name) && holdsRestartID(r, wal.LastRestartID(own.Lineage)) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// reportsAround returns this replica's own report, the answers of some nodes, and those of every voter that
// any of them names. Other reports may be from replicas that have left the group.
func (vf *verifier) reportsAround(nodes []string) (replicas []*replicapb.Report) {
	nodes = union([]string{vf.host.name}, nodes)
	for i := 0; i < len(nodes); i++ {
		r := vf.answer(nodes[i])
		if i == 0 {
			r = vf.report()
		} else if r == nil {
			continue
		}
		replicas = append(replicas, r)
		nodes = union(nodes, r.Membership.GetVoters())
		for _, later := range r.Pending {
			nodes = union(nodes, later.Voters)
		}
	}
	return replicas
}

// answer returns a node's report, if it was written in this recovery generation and since this replica became suspect.
func (vf *verifier) answer(node string) *replicapb.Report {
	if r := vf.reports[node]; r.GetEcho() == vf.nonce && r.RecoveryGeneration.GetNumber() == vf.recoveryGeneration() {
		return r
	}
	return nil
}

// sharedIndex returns the last index of this replica's log that is committed, or that most voters have reported.
func (vf *verifier) sharedIndex() uint64 {
	var reached []uint64
	for _, node := range vf.membership().GetVoters() {
		var last position
		if node == vf.host.name {
			last = vf.log.last()
		} else if r := vf.answer(node); r != nil {
			last = lastOf(r)
		}
		if term, err := vf.log.Term(last.index); err != nil || term != last.term {
			last = position{}
		}
		reached = append(reached, last.index)
	}
	slices.Sort(reached)
	return max(vf.log.head.Commit, reached[(len(reached)-1)/2])
}

func lastOf(r *replicapb.Report) position { return position{r.LastTerm, r.LastIndex} }
