package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Once a group has forgotten entries, a disk from before may come back with them: a rival history,
// under terms and indexes that have been used again. Raft cannot tell the two apart, but we can,
// because the group went on with a Restart that the rival lacks. So a replica's lineage is the restart IDs of
// its Restarts, and a replica that lacks a committed one is erased. If it was only behind, that
// costs a snapshot and loses nothing: all that it had acknowledged came before that Restart.
//
// Only a Lossy Restart leaves a restart ID. After any other there can be no rival, so a voter that missed it keeps its
// replica.
//
// No restart ID is ever dropped. A voter that had been away for longer than the lineage reached would look like a rival
// of those that continue its own history, and they might be the ones to give way. A restart ID costs eight bytes for
// each power loss.

// loggedRestart is a Restart in the log.
type loggedRestart struct {
	index     uint64
	restartID uint64
}

// historian tells a group's history from a rival one, and begins a new one on an operator's word. It has no state of
// its own, because all that it judges must survive a restart, and so is in the log and the applied index.
type historian struct {
	*Group
}

// restartID is the nonce. Of a Restart from disk format 16 it is the low half, since some replicas have kept no more of
// that.
func (r *Restart) restartID() uint64 {
	if r.Narrow {
		return uint64(uint32(r.Nonce))
	}
	return r.Nonce
}

// History names the group's present history, as this replica has applied it: the last restart ID of its lineage. It is
// zero until the group's first Restart, which is Lossy. A restart on proved disks begins no history.
func (g *Group) History() uint64 { return wal.LastRestartID(g.applied.Lineage) }

// Lineage returns the histories from which the present one descends, and then that one. It must not be changed.
func (g *Group) Lineage() []uint64 { return g.applied.Lineage }

// BeginHistory has a leader commit a Lossy Restart. It is not Leading from now until that is applied, so a second call
// does nothing.
func (g *Group) BeginHistory() {
	if g.status.Leading {
		g.verifier.owe(suspectedLoss{term: g.term() + 1, lossy: true})
		g.publish()
		g.pipeline.touch()
	}
}

// RestartSeen returns the Raft term of the last Restart, or zero if that came before this replica compared logs.
func (g *Group) RestartSeen() uint64 {
	if g.applied.RestartTerm <= g.verifier.bestLog.term {
		return 0
	}
	return g.applied.RestartTerm
}

// historyTag is the half of a restart ID that every proposal carries, to tell apart the entries of histories that used
// the same terms.
func historyTag(restartID uint64) uint32 { return uint32(restartID) }

func lastHistoryTag(lineage []uint64) uint32 { return historyTag(wal.LastRestartID(lineage)) }

func extendLineage(lineage []uint64, r *Restart) []uint64 {
	if !r.Lossy {
		return lineage
	}
	return append(slices.Clip(lineage), r.restartID())
}

// lineage returns the restart IDs that the replica knows to be committed, and those after them in its log.
func (hs *historian) lineage() (committed, pending []uint64) {
	committed = slices.Clip(hs.applied.Lineage)
	for _, r := range hs.log.restarts {
		if r.index <= hs.log.head.Commit {
			committed = append(committed, r.restartID)
		} else {
			pending = append(pending, r.restartID)
		}
	}
	return committed, pending
}

// lostAllButLineage reports whether damage has left the replica no entry and no state, but only its log's head. It then
// reports no lineage. Otherwise replicas that lack its last Restart would be erased for a history that nobody can send
// them, and none could ever lead.
func (hs *historian) lostAllButLineage() bool {
	d, damaged := errors.AsType[*engine.Damage](hs.holder.held)
	return hs.log.last().index == 0 && damaged && d.Lasting()
}

// newestRestartID returns the last restart ID in the log, whether or not it is committed.
func (hs *historian) newestRestartID() uint64 {
	if n := len(hs.log.restarts); n > 0 {
		return hs.log.restarts[n-1].restartID
	}
	return wal.LastRestartID(hs.applied.Lineage)
}

func holdsRestartID(r *replicapb.Report, restartID uint64) bool {
	return restartID == 0 || slices.Contains(r.Lineage, restartID) || slices.Contains(r.PendingLineage, restartID)
}

func (hs *historian) holdsRestartID(restartID uint64) bool {
	committed, pending := hs.lineage()
	return restartID == 0 || slices.Contains(committed, restartID) || slices.Contains(pending, restartID)
}

// mainLine returns the replica whose lineage takes in most of the others'. One that has been running
// counts for more than any number of disks that have just turned up.
func mainLine(replicas []*replicapb.Report) (main *replicapb.Report) {
	most := 0
	for _, candidate := range replicas {
		support := 0
		for _, r := range replicas {
			switch restartID := wal.LastRestartID(r.Lineage); {
			case restartID != 0 && !slices.Contains(candidate.Lineage, restartID):
			case r.Suspect && !r.Renamed:
				support++
			default:
				support += len(replicas)
			}
		}
		if support > most || support == most && wal.LastRestartID(candidate.Lineage) > wal.LastRestartID(main.Lineage) {
			main, most = candidate, support
		}
	}
	return main
}

// awaitsDirectory reports whether a shard's replica must not yet give way to a group that has formed from nothing:
//
//  1. A region is started with its volumes not mounted, and its shards form again. Nobody confirms its directory.
//  2. The real disks are put back, one node at a time. Each finds two replicas running in the new history.
//  3. If each gave way, the region would end up empty, though that history never served.
//
// The directory's own replica does give way, since a directory must have a leader before it can come into force.
func (hs *historian) awaitsDirectory(main *replicapb.Report) bool {
	own, _ := hs.lineage()
	inForce := hs.host.config.DirectoryInForce
	formedApart := len(own) > 0 && !holdsRestartID(main, own[0])
	return formedApart && hs.id != DirectoryGroup && inForce != nil && !inForce()
}

// mayBeRival reports whether a node may have a history that lacks this replica's last Restart, and that Raft would
// prefer. Such a node must not lead, however high its term. It can still follow: its answers raise the group's term
// past its own, and the next leader's first entry then makes it the worse log.
//
// Raising the term beforehand (unheardTerms) is not enough, since the rival's may have been raised too, and more often.
func (hs *historian) mayBeRival(node string) bool {
	r := hs.verifier.answer(node)
	if r == nil {
		return slices.Contains(hs.verifier.unheard, node)
	}
	if !hs.log.last().before(lastOf(r)) {
		return false
	}
	committed, _ := hs.lineage()
	return !holdsRestartID(r, wal.LastRestartID(committed))
}

// outvoted reports whether most voters have reached a term without this replica's last Restart. A rival's word that it
// leads does not show that, since it may only have been paused.
func (hs *historian) outvoted(leader *replicapb.Report) bool {
	voters := hs.membership().GetVoters()
	return 2*len(hs.against(voters, leader.Term)) > len(voters)
}

// givesWayTo reports whether this replica must be erased for a leader that counts it as a member.
func (hs *historian) givesWayTo(node string, leader *replicapb.Report) bool {
	if holdsRestartID(leader, wal.LastRestartID(hs.applied.Lineage)) {
		return leader.Term >= hs.term() && hs.foundedOtherVoters(leader)
	}
	if leader.Term < hs.term() {
		return hs.leftBehindFor(leader)
	}
	return hs.desertedFor(leader) || !hs.mayBeRival(node) || hs.outvoted(leader)
}

// foundedOtherVoters reports whether this replica and a leader each go by the first entry of a founding, and those name
// other voters. Every founding gives that entry the same term, so Raft takes the two for one.
func (hs *historian) foundedOtherVoters(leader *replicapb.Report) bool {
	own, others := hs.membership(), leader.Membership
	return own.GetIndex() == foundingIndex && others.GetIndex() == foundingIndex && len(without(own.Voters, others.Voters...)) > 0
}

// leftBehindFor reports whether no majority of this replica's voters is placed here, while one of a leader's is, and
// lacks its last Restart. The group then never hears of this replica's term, since it tells that only to its voters.
//
// Reports alone must not decide against an earlier term. The leader may only have been paused, and a voter's last
// report may be from just before it committed that Restart.
func (hs *historian) leftBehindFor(leader *replicapb.Report) bool {
	voters, others := hs.membership().GetVoters(), leader.Membership.GetVoters()
	departed := without(voters, hs.placement...)
	placed := without(others, without(others, hs.placement...)...)
	return hs.leader == nil && 2*len(departed) >= len(voters) && 2*len(hs.against(placed, leader.Term)) > len(others)
}

// desertedFor reports whether none of this replica's voters leads, those that are placed here and not against it are no
// majority, and a leader has most of its own.
//
// Old disks may have restarted the group among voters that it had left, and that will never report a term again.
func (hs *historian) desertedFor(leader *replicapb.Report) bool {
	voters := hs.membership().GetVoters()
	lost := union(hs.against(voters, leader.Term), without(voters, hs.placement...))
	if hs.leader != nil || hs.placement == nil || 2*len(lost) < len(voters) {
		return false
	}
	others := leader.Membership.GetVoters()
	return 2*len(hs.against(others, leader.Term)) > len(others)
}

// against returns the voters that have reached a term without this replica's last Restart.
func (hs *historian) against(voters []string, term uint64) []string {
	return slices.DeleteFunc(slices.Clone(voters), func(node string) bool {
		r := hs.verifier.answer(node)
		return r == nil || r.Term < term || holdsRestartID(r, wal.LastRestartID(hs.applied.Lineage))
	})
}

// contradictsCommitted reports whether an append would replace an entry that this replica holds as
// committed. No leader of its own lineage sends one.
func (hs *historian) contradictsCommitted(m *raftpb.Message) bool {
	differs := func(index, term uint64) bool {
		held, err := hs.log.Term(index)
		if err != nil { // Terms only rise along a log, so an entry that is trimmed had none above the base's.
			return index < hs.log.head.BaseIndex && term > hs.log.head.BaseTerm
		}
		return index <= hs.log.head.Commit && held != term
	}
	return m.GetTerm() >= hs.term() && (differs(m.GetIndex(), m.GetLogTerm()) ||
		slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return differs(e.GetIndex(), e.GetTerm()) }))
}
