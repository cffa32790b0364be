package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// Repair needs a sound copy of a value, or a replica that can send a snapshot. A group may have neither: the value is
// lost on all three and was needed by an acknowledged write, or the indexes are damaged and cannot be merged
// (merge.go), or the sound replicas were erased. Whatever the cause, every member is then stuck, and the other region
// is the only place that has a whole state.
//
// That region lacks the group's last writes, so the group does not simply start empty. Its leader reassembles a state:
//
//  1. It copies one replica's last checkpoint. Where that cannot be read, it notes a hole and takes what the next
//     replica has there (repair.Reassembly).
//  2. It appends a marker to the log, and replaces its own keys with the copy. The others get that as a snapshot.
//  3. Each applies the log from the checkpoint to the marker. The state machine knows the holes, and does without them.
//  4. The marker tells the state machine that its state is fit only to be handed over. A shard then gives way to the
//     other region, has its unsent writes filed in the ledger, and is re-seeded (shard/apply/damage_reassembled.go).
//
// A reassembled state is not the group's until the marker is committed, and answers nobody before that. If a disk
// recovers and another leader overwrites the marker, the reassembled replica waits for a snapshot. If the marker is
// committed, it is any other replica that must.
//
// This drops the bytes that no replica can read, so it never begins while a disk might yet return them. Nor does it
// unless the other region is known to have every entry that any replica has trimmed. A later entry that no index
// locates is missing from the reassembled state, and is not lost by that: before a replica's keys are replaced, it
// searches its files for such entries, sets them aside for the ledger, and keeps a copy of the files (unindexed.go).

const (
	// stuckAfter is how long a replica goes without repair before it expects none. A void or a snapshot is found within
	// a few rounds.
	stuckAfter = 20 * second
	// copyAgainAfter follows a copy of all the keys that was in vain.
	copyAgainAfter = 60 * second
	// unindexedFolder gets the leader's segments if it has lost both manifests. No node can read them, but they may
	// have documents that are nowhere else.
	unindexedFolder = "copies/unindexed"
)

// flagsReassembled has the store flag every page of reassembled keys, by whichever way they are saved. Damage may leave
// nothing else that says so, and a record that lay in a hole would then be taken for deleted (shard/reads/rescue_deletes.go).
func flagsReassembled(key, value []byte) (flagged, decides bool) {
	applied := &replicapb.Applied{}
	if !bytes.Equal(key, GroupID(engine.SpaceOf(key)).appliedKey()) || applied.UnmarshalVT(value) != nil {
		return false, false
	}
	return applied.Reassembled, true
}

// awaitsMarker reports whether a checkpoint's index shows a list of holes, even a damaged one. It blocks.
func awaitsMarker(id GroupID, checkpoint segments.Reader) bool {
	value, err := checkpoint.Get(id.holesKey(), nil)
	return value != nil || engine.DamagedValue(err) != nil
}

// keepSkipped follows Load and Apply, and keeps the entries that are not yet counted as applied if the state machine
// skips some.
func (rr *repairer) keepSkipped() {
	l, marker := rr.log, rr.applied.Marker
	if marker == nil || rr.holes == nil || !rr.holes.Skipping || !l.holds(position{rr.applied.Term, rr.applied.Index}) {
		return
	}
	skipped := l.stretchesOf(overtaken, []*wal.Fragment{
		{Slots: l.slots[rr.applied.Index-l.head.BaseIndex : min(marker.Index, l.last().index)-l.head.BaseIndex]},
	})
	for _, k := range skipped {
		k.Lineage = []uint64{2} // No Restart has an even restart ID, so the entries count as being from before a loss.
	}
	l.setKept(slices.Concat(l.head.Kept, skipped))
}

// noteTrouble keeps the time since which the replica has been of no use as the source of a snapshot.
func (rr *repairer) noteTrouble() {
	if rr.status.Ready && !rr.progress.IndexDamaged || rr.applied.Marker != nil && rr.holder.held == nil {
		rr.troubledSince, rr.remedy.stuckWith = 0, nil
	} else if rr.troubledSince == 0 {
		rr.troubledSince = rr.host.now
	} else if rr.stuck() {
		rr.verifier.checkLeader() // which may have been erased, and then knows nobody to tell
	}
}

// stuck reports whether the replica has long been in trouble, and has no damage that may pass.
func (rr *repairer) stuck() bool {
	mayPass := func(d *engine.Damage) bool { return !d.Lasting() }
	return rr.troubledSince != 0 && rr.host.now-rr.troubledSince > stuckAfter && rr.verifier.compared &&
		!rr.holder.spoiled && !rr.snapshotter.installing && !rr.merging() &&
		!slices.ContainsFunc(rr.keys.Damage(), mayPass)
}

// reassembly is one that is under way at a leader, with the keys that it is making.
type reassembly struct {
	*repair.Reassembly
	group   *Group
	builder *segments.Builder
}

// allStuck reports whether no member can go on, and the other region can re-seed the group.
func (round *repairRound) allStuck() bool {
	g, h := round.group, round.group.host
	holdsMore := func(d repair.Donor) bool {
		return h.config.CanReseed == nil || !h.config.CanReseed(g.id, d.LastSummary())
	}
	return g.repairer.reassembly == nil && round.noneCanGoOn() && !slices.ContainsFunc(round.donors(), holdsMore)
}

func (round *repairRound) noneCanGoOn() bool {
	g := round.group
	mayGoOn := func(node string) bool {
		r := round.Replies[node]
		return !r.GetStuck() && !(r.GetAbandoned() && g.id == DirectoryGroup) ||
			!r.Held && !r.IndexDamaged && r.AppliedIndex >= g.log.head.BaseIndex
	}
	return g.repairer.stuck() && (g.holder.held != nil || g.repairer.progress.IndexDamaged) &&
		!slices.ContainsFunc(g.repairer.fellows(), mayGoOn)
}

func (round *repairRound) reassemble(left []*engine.Damage) {
	g := round.group
	switch {
	case g.id == DirectoryGroup:
		// It has no writes to hand over. Once all its replicas are erased it forms afresh, as after a loss of disks.
		if !g.eraser.abandoned() {
			g.eraser.erase("no replica of the directory can be repaired, and the other region has one")
		}
	case g.lead == nil:
	case g.holder.held == nil:
		g.holder.hold(left[0]) // so that it proposes nothing more
	default:
		g.repairer.reassembleFrom(round.donors())
	}
}

func (round *repairRound) donors() []repair.Donor {
	g := round.group
	donors := []repair.Donor{{Node: g.host.name, RepairReply: &replicapb.RepairReply{
		Saved: round.saved, Summary: g.log.state.GetSummary(),
		IndexDamaged: g.holder.stateless || g.repairer.progress.IndexDamaged, Abandoned: g.eraser.abandoned(),
	}}}
	for _, node := range g.repairer.fellows() {
		if reply := round.Replies[node]; g.historian.holdsRestartID(wal.LastRestartID(reply.Saved.GetLineage())) {
			// or else its keys are a rival's
			donors = append(donors, repair.Donor{Node: node, RepairReply: reply})
		}
	}
	return donors
}

func (rr *repairer) reassembleFrom(donors []repair.Donor) {
	for i, d := range donors {
		donors[i].Followed = d.Saved != nil && rr.log.holds(position{d.Saved.Term, d.Saved.Index})
	}
	r := &reassembly{group: rr.Group, builder: rr.keys.NewBuilder()}
	keys := engine.Range{Start: rr.id.Prefix(), End: rr.id.holesKey()}
	r.Reassembly = repair.NewReassembly(donors, rr.applied, keys, r.builder, func(summaries [][]byte) repair.Checklist {
		return rr.host.config.Unsent(rr.id, summaries)
	})
	r.Applied.Marker = &replicapb.Position{Term: rr.term(), Index: rr.log.last().index + 1}
	rr.reassembly = r
	rr.logger().Error("no replica can be repaired; putting together what they can read, to hand it to the other region",
		"from", r.Base(), "index", r.Applied.Index)
	rr.host.offLoop(func() error {
		r.builder.Set(rr.id.appliedKey(), codec.Encode(r.Applied))
		return r.builder.Pause()
	}, r.next)
}

// next goes on once the last piece has been written.
func (r *reassembly) next(err error) {
	g, h := r.group, r.group.host
	if err != nil || !r.stillWanted() || g.log.last().index+1 != r.Applied.Marker.Index {
		r.abort(err)
		return
	}
	if r.Done() {
		h.offLoop(func() error {
			r.Finish(g.id.holesKey())
			return g.repairer.finishKeys(r.builder, r.Applied)
		}, r.appendMarker)
		return
	}
	donor, request := r.Next()
	g.repairer.askForPiece(donor, request, func(reply *replicapb.RepairReply) {
		h.offLoop(func() error {
			if err := r.Take(reply); err != nil {
				return err
			}
			return r.builder.Pause()
		}, r.next)
	})
}

// askForPiece asks any replica, this one included. The reply is nil if none came.
func (rr *repairer) askForPiece(node string, piece *replicapb.PieceRequest, take func(*replicapb.RepairReply)) {
	h := rr.host
	answered := func(reply *replicapb.RepairReply) {
		if !h.closed {
			take(reply)
		}
	}
	if node == h.name {
		rr.answerPiece(piece, answered)
	} else {
		h.repairs.Ask(h.peer(node).Address(), &replicapb.RepairRequest{Group: uint32(rr.id), Piece: piece},
			h.m.Now().Add(repair.AnswerWait), answered)
	}
}

func (r *reassembly) stillWanted() bool {
	g := r.group
	return g.lead != nil && g.term() == r.Applied.Marker.Term && g.holder.held != nil && !g.holder.spoiled &&
		!g.eraser.erasing && !g.snapshotter.installing
}

// appendMarker does so, and installs the keys once Raft has put that in the log.
func (r *reassembly) appendMarker(err error) {
	g := r.group
	h := r.group.host
	marker := position{r.Applied.Marker.Term, r.Applied.Marker.Index}
	if err != nil || !r.stillWanted() || g.node.HasReady() || g.log.last().index+1 != marker.index {
		r.abort(err)
		return
	}
	_ = g.node.Propose(binary.BigEndian.AppendUint64([]byte{kindMarker}, h.m.Random()|1))
	g.pipeline.touch()
	h.m.After(tick, func() {
		switch {
		case h.closed:
		case r.stillWanted() && g.log.holds(marker) && g.log.holds(position{r.Applied.Term, r.Applied.Index}):
			kept := h.folder.Path(fmt.Sprintf("%s/%d-%d", unindexedFolder, g.id, marker.index))
			r.builder.KeepUnindexedIn(kept)
			next := successor{keys: r.builder, load: func() { h.noteIfKept(kept) }}
			if !g.eraser.abandoned() { // Abandoned keys set aside all that they have.
				next.holdings = r.Unsent.Holdings()
			}
			if !r.Unsent.Complete() {
				g.logger().Error("no index locates some writes that the other region lacks; each replica searches its files for them, and keeps a copy of those")
			}
			g.eraser.replaceKeysBy(next, r.Applied)
		default:
			r.abort(nil)
		}
	})
}

func (r *reassembly) abort(cause error) {
	g := r.group
	g.logger().Warn("gave up putting the replicas together, for now", "error", cause)
	g.repairer.reassembly = nil
	g.host.discard(r.builder)
}

// meetsMarker takes an entry if it is a marker, or if it shows that this replica's own marker has been overwritten.
func (j *applyJob) meetsMarker(at position, isMarker bool) bool {
	m := j.applied.Marker
	switch {
	case m == nil:
		j.diverged = isMarker
	case at == position{m.Term, m.Index} && isMarker:
		j.applied.Marker, j.applied.TermEnds = nil, nil // the state may lack entries of any earlier term
		j.applied.SettledEnds, j.applied.UnsettledEnds = nil, nil
		j.batch.Delete(j.group.id.holesKey())
		return true
	default:
		j.diverged = at.term > m.Term || at.index >= m.Index
	}
	return j.diverged
}
