package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/codec"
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
//     replica has there.
//  2. It appends a marker to the log, and replaces its own keys with the replica. The others get that as a snapshot.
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
	pieceBytes     = 512 << 10
	// unindexedFolder gets the leader's segments if it has lost both manifests. No node can read them, but they may
	// have documents that are nowhere else.
	unindexedFolder = "copies/unindexed"
)

// marksReassembled has the store mark every page of reassembled keys, by whichever way they are saved. Damage may leave
// nothing else that says so, and a record that lay in a hole would then be taken for deleted (shard/reads/rescue_deletes.go).
func marksReassembled(key, value []byte) (marked, decides bool) {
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
	if rr.status.Ready && !rr.repair.indexDamaged || rr.applied.Marker != nil && rr.holder.held == nil {
		rr.troubledSince, rr.repair.stuckWith = 0, nil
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

// reassembly is a leader's replica in the making.
type reassembly struct {
	group *Group
	// donors are in order of preference. The first gives the checkpoint.
	donors  []donor
	applied *replicapb.Applied
	builder *segments.Builder
	// todo is a stack, with the lowest keys on top.
	todo []stretch
	// overruns are pairs from beyond a stretch, which wait for their place in the order.
	overruns map[string][]byte
	holes    Holes
	unsent   Checklist
}

// donor is a replica, with its last checkpoint if it can tell which that is.
type donor struct {
	node string
	*replicapb.RepairReply
}

func (d donor) summary() []byte {
	if d.Saved != nil {
		return d.Saved.Summary
	}
	return d.Summary
}

// stretch is a range of keys that is to come from one donor.
type stretch struct {
	engine.Range
	donor int
	// overrun takes one key more. Replicas may group the same items under different keys, and none must fall between
	// two donors.
	overrun bool
}

// allStuck reports whether no member can go on, and the other region can re-seed the group.
func (round *repairRound) allStuck() bool {
	g, h := round.group, round.group.host
	holdsMore := func(d donor) bool { return h.config.CanReseed == nil || !h.config.CanReseed(g.id, d.summary()) }
	return g.repairer.reassembly == nil && round.noneCanGoOn() && !slices.ContainsFunc(round.donors(), holdsMore)
}

func (round *repairRound) noneCanGoOn() bool {
	g := round.group
	mayGoOn := func(node string) bool {
		r := round.replies[node]
		return !r.GetStuck() && !(r.GetAbandoned() && g.id == DirectoryGroup) ||
			!r.Held && !r.IndexDamaged && r.AppliedIndex >= g.log.head.BaseIndex
	}
	return g.repairer.stuck() && (g.holder.held != nil || g.repairer.repair.indexDamaged) &&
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

func (round *repairRound) donors() []donor {
	g := round.group
	donors := []donor{{g.host.name, &replicapb.RepairReply{
		Saved: round.saved, Summary: g.log.state.GetSummary(),
		IndexDamaged: g.holder.stateless || g.repairer.repair.indexDamaged, Abandoned: g.eraser.abandoned(),
	}}}
	for _, node := range g.repairer.fellows() {
		if reply := round.replies[node]; g.historian.holdsRestartID(wal.LastRestartID(reply.Saved.GetLineage())) {
			// or else its keys are a rival's
			donors = append(donors, donor{node, reply})
		}
	}
	return donors
}

func (rr *repairer) reassembleFrom(donors []donor) {
	followed := func(d donor) bool { return d.Saved != nil && rr.log.holds(position{d.Saved.Term, d.Saved.Index}) }
	// A checkpoint that the log follows goes first, and the oldest of those: the log brings all that it lacks, and what
	// fills its holes is no older than it. Otherwise the newest does. One that cannot be told is not older than its own
	// log's base.
	flaws := func(d donor) uint64 {
		unread := d.Saved == nil && d.IndexDamaged && !d.Abandoned
		if !followed(d) {
			return math.MaxUint64 - max(d.Saved.GetIndex(), flagIf(unread, 1<<60))
		}
		return flagIf(d.Abandoned, 1<<61) | flagIf(d.IndexDamaged, 1<<60) | d.Saved.Index
	}
	slices.SortStableFunc(donors, func(a, b donor) int { return cmp.Compare(flaws(a), flaws(b)) })
	base := donors[0]
	r := &reassembly{
		group: rr.Group, donors: donors, applied: rr.applied.CloneVT(), builder: rr.keys.NewBuilder(),
		overruns: map[string][]byte{},
	}
	if followed(base) {
		r.applied = base.Saved.CloneVT()
	}
	r.applied.Summary = base.summary()
	r.applied.Reassembled = true
	r.applied.Extents = nil
	r.holes.Everywhere = !followed(base) || base.Abandoned || base.Saved.Marker != nil
	// The log has all that came after a checkpoint which it follows. Otherwise any replica's may have had the last
	// entries.
	summaries := [][]byte{base.summary()}
	for _, d := range donors[1:] {
		if !followed(base) && !d.Abandoned {
			summaries = append(summaries, d.summary())
		}
	}
	r.unsent = rr.host.config.Unsent(rr.id, summaries)
	r.holes.Entrusted = r.unsent.Entrusted()
	r.applied.Marker = &replicapb.Position{Term: rr.term(), Index: rr.log.last().index + 1}
	r.todo = []stretch{{Range: engine.Range{Start: rr.id.Prefix(), End: rr.id.holesKey()}}}
	rr.reassembly = r
	rr.logger().Error("no replica can be repaired; putting together what they can read, to hand it to the other region",
		"from", base.node, "index", r.applied.Index)
	rr.host.offLoop(func() error {
		r.builder.Set(rr.id.appliedKey(), codec.Encode(r.applied))
		return r.builder.Pause()
	}, r.next)
}

// next goes on once the last piece has been written.
func (r *reassembly) next(err error) {
	g, h := r.group, r.group.host
	if err != nil || !r.stillWanted() || g.log.last().index+1 != r.applied.Marker.Index {
		r.abort(err)
		return
	}
	if len(r.todo) == 0 {
		h.offLoop(func() error {
			r.catchUp(g.id.holesKey())
			r.builder.Set(g.id.holesKey(), r.holes.encode())
			if err := g.repairer.carryLastCopies(r.builder); err != nil {
				return err
			}
			r.builder.Set(g.id.spareAppliedKey(), codec.Encode(r.applied))
			return r.builder.Finish()
		}, r.mark)
		return
	}
	s := r.todo[len(r.todo)-1]
	r.todo = r.todo[:len(r.todo)-1]
	g.repairer.askForPiece(r.donors[s.donor].node, &replicapb.PieceRequest{Start: s.Start, End: s.End, Overrun: s.overrun}, func(reply *replicapb.RepairReply) {
		h.offLoop(func() error { return r.take(s, reply) }, r.next)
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
			h.m.Now().Add(repairWait), answered)
	}
}

func (r *reassembly) stillWanted() bool {
	g := r.group
	return g.lead != nil && g.term() == r.applied.Marker.Term && g.holder.held != nil && !g.holder.spoiled &&
		!g.eraser.erasing && !g.snapshotter.installing
}

var errDonorChanged = errors.New("a replica did not answer, has saved another checkpoint, or has a disk that refuses reads")

// take replicas a piece, and notes what is left of its stretch. It blocks.
func (r *reassembly) take(s stretch, reply *replicapb.RepairReply) error {
	piece := reply.GetPiece()
	if piece == nil || reply.Saved.GetIndex() != r.donors[s.donor].Saved.GetIndex() {
		return errDonorChanged
	}
	for d := (codec.Decoder{Rest: piece.Pairs}); len(d.Rest) > 0; {
		if key, value := d.Bytes(), d.Bytes(); bytes.Compare(key, s.End) < 0 {
			r.catchUp(key)
			r.set(key, value)
		} else {
			r.overruns[string(key)] = value
		}
	}
	read := s.Range
	if len(piece.Next) > 0 && bytes.Compare(piece.Next, s.End) < 0 {
		r.todo = append(r.todo, stretch{engine.Range{Start: piece.Next, End: s.End}, s.donor, s.overrun})
		read.End = piece.Next
	}
	if hole := (engine.Range{Start: piece.HoleStart, End: piece.Next}); len(hole.Start) > 0 {
		read.End = hole.Start
		if bytes.Equal(hole.End, after(hole.Start)) {
			r.unsent.See(hole.Start, nil)
		}
		if s.donor == 0 {
			r.holes.Ranges = append(r.holes.Ranges, hole)
		}
		if s.donor+1 < len(r.donors) {
			r.todo = append(r.todo, stretch{hole, s.donor + 1, !bytes.Equal(hole.End, after(hole.Start))})
		}
	}
	for _, e := range extentsOf(reply.Saved, read) {
		all := r.applied.Extents
		if n := len(all) - 1; n >= 0 && bytes.Equal(all[n].End, e.Start) && bytes.Equal(all[n].Summary, e.Summary) {
			all[n].End = e.End
		} else {
			r.applied.Extents = append(all, e)
		}
	}
	return r.builder.Pause()
}

func (r *reassembly) set(key, value []byte) {
	r.builder.Set(key, value)
	r.unsent.See(key, value)
}

// catchUp copies the overruns that come before a key. Those are of another checkpoint than their neighbours, so each is
// a hole.
func (r *reassembly) catchUp(key []byte) {
	if len(r.overruns) > 0 {
		delete(r.overruns, string(key))
		for _, early := range slices.Sorted(maps.Keys(r.overruns)) {
			if early < string(key) {
				r.set([]byte(early), r.overruns[early])
				r.holes.Ranges = append(r.holes.Ranges, engine.Range{Start: []byte(early), End: after([]byte(early))})
				delete(r.overruns, early)
			}
		}
	}
}

func after(key []byte) []byte { return append(slices.Clone(key), 0) }

// mark appends the marker, and installs the replica once Raft has put that in the log.
func (r *reassembly) mark(err error) {
	g := r.group
	h := r.group.host
	marker := position{r.applied.Marker.Term, r.applied.Marker.Index}
	if err != nil || !r.stillWanted() || g.node.HasReady() || g.log.last().index+1 != marker.index {
		r.abort(err)
		return
	}
	_ = g.node.Propose(binary.BigEndian.AppendUint64([]byte{kindMarker}, h.m.Random()|1))
	g.pipeline.touch()
	h.m.After(tick, func() {
		switch {
		case h.closed:
		case r.stillWanted() && g.log.holds(marker) && g.log.holds(position{r.applied.Term, r.applied.Index}):
			kept := h.folder.Path(fmt.Sprintf("%s/%d-%d", unindexedFolder, g.id, marker.index))
			r.builder.KeepUnindexedIn(kept)
			next := successor{keys: r.builder, load: func() { h.noteIfKept(kept) }}
			if !g.eraser.abandoned() { // Abandoned keys set aside all that they have.
				next.holdings = r.unsent.Holdings()
			}
			if !r.unsent.Complete() {
				g.logger().Error("no index locates some writes that the other region lacks; each replica searches its files for them, and keeps a copy of those")
			}
			g.eraser.replaceKeysBy(next, r.applied)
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
