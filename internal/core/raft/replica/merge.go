package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// If every replica has lost some page of its index, none can send a snapshot, though each page may be sound on two of
// them. Replicas that have applied the same entries hold the same state. So a replica mends itself from checkpoints at
// the same index: it copies its own until that cannot be read, then another's until that cannot, and so on. The result
// is whole and exact, and so needs no leader and no agreement. It takes the place of the replica's keys, and the others
// get it as a snapshot.
//
// Checkpoints at different indexes are never mixed, since nothing says whether a page changed between them. The replica
// that is behind first applies its log up to the other's index, and makes a checkpoint there. If one of those entries
// needs its own lost page, it is held again and has lost nothing. If no two replicas can meet at an index,
// reassemble.go is what is left.

const (
	// mergeAfter leaves time for a sound replica to offer a snapshot.
	mergeAfter         = 2 * second
	rememberedAttempts = 16
	// mostFutileMerges is how many may fail in a row, each without some replica, before the replica pauses.
	mostFutileMerges = 4
)

// merge is a replica's replica in the making.
type merge struct {
	group   *Group
	applied *replicapb.Applied
	builder *segments.Builder
	// donors have a checkpoint at that index. The first is the one that is being read.
	donors []string
	// last is the last key that was copied, and failed counts the donors that could read nothing after it.
	last   []byte
	failed int
	// clearUntil is the furthest point before which some donor is known to have no more keys, and skippedTo is set once
	// they go on from there.
	clearUntil, skippedTo []byte
	// switched says that the last key came from another donor.
	switched bool
	done     bool
}

// sameState reports whether two replicas have applied the same entries of the same history, and skipped the same
// proposals.
func sameState(a, b *replicapb.Applied) bool {
	return b != nil && a.Index == b.Index && a.Term == b.Term && a.Marker == nil && b.Marker == nil &&
		slices.Equal(a.Lineage, b.Lineage) && slices.Equal(a.Heeded, b.Heeded) && bytes.Equal(a.Summary, b.Summary)
}

// mergeOrAdvance reports whether a merge, or the way to another replica's checkpoint, is under way.
func (round *repairRound) mergeOrAdvance() bool {
	g := round.group
	r := &round.group.repairer.repair
	own := round.saved
	if g.repairer.merging() {
		return true
	}
	if !r.indexDamaged || g.holder.stateless || own == nil || own.Marker != nil || g.repairer.reassembly != nil ||
		g.holder.boundByPromise() ||
		g.host.now < r.mergeAt || g.repairer.troubledSince == 0 || g.host.now-g.repairer.troubledSince < mergeAfter {
		return false
	}
	var level []string
	var ahead []uint64
	for _, node := range g.repairer.fellows() {
		switch reply := round.replies[node]; {
		case reply.GetSaved() == nil || reply.Abandoned:
		case sameState(own, reply.Saved):
			level = append(level, node)
		case round.mayStopAt(reply.Saved.Index) && g.log.holds(position{reply.Saved.Term, reply.Saved.Index}) &&
			(reply.Held || g.holder.held != nil):
			ahead = append(ahead, reply.Saved.Index) // Two that both serve would only chase each other.
		}
	}
	switch {
	case len(level) > 0 && r.mayTry(g.host.now, fmt.Sprint("merge ", own.Index, level)):
		g.repairer.mergeWith(level, own)
	case len(ahead) > 0 && r.mayTry(g.host.now, fmt.Sprint("advance ", slices.Min(ahead))):
		g.repairer.advanceTo(slices.Min(ahead), own)
	}
	return g.repairer.merging()
}

// mayStopAt reports whether the replica can go back to before an index, so as to make a checkpoint there.
//
// A checkpoint that changes a lost page is sealed, but can never be saved. If it lies past the index, the replica must
// drop it, as a restart would. It does so only while it is held, with all the entries since its durable checkpoint in
// memory, and if no save can have replaced that one since it was read.
func (round *repairRound) mayStopAt(index uint64) bool {
	g := round.group
	cp := &round.group.checkpointer
	own := round.saved
	if index >= cp.sealed.applied.Index {
		return index > cp.sealed.applied.Index
	}
	return index > own.Index && g.holder.held != nil && !g.busy() && cp.saved == own.Index &&
		cp.savesBegun == round.savesEnded &&
		g.log.holds(position{own.Term, own.Index}) && g.log.firstRecent() <= own.Index+1
}

func (rr *repairer) merging() bool { return rr.merge != nil || rr.holder.stopAt != 0 }

// mayTry reports whether an attempt has not been made lately, and notes it.
func (r *repair) mayTry(now ticks, attempt string) bool {
	if at, tried := r.tried[attempt]; tried && now-at < copyAgainAfter {
		return false
	}
	if len(r.tried) >= rememberedAttempts || r.tried == nil {
		r.tried = map[string]ticks{}
	}
	r.tried[attempt] = now
	return true
}

// advanceTo applies the log again from the last checkpoint, and stops at an index to make another.
func (rr *repairer) advanceTo(index uint64, durable *replicapb.Applied) {
	if index < rr.checkpointer.sealed.applied.Index {
		rr.keys.DropUnsaved()
		rr.checkpointer.sealed.applied = durable
	}
	rr.logger().Info("applying the log up to another replica's checkpoint, to merge the two", "from",
		rr.checkpointer.sealed.applied.Index, "to", index)
	rr.holder.holding = holding{spoiled: true, shown: rr.holder.shown, stopAt: index}
	rr.publish()
	rr.holder.rewind()
}

// checkpointIfAdvanced follows each job, and each rewind, since a checkpoint that was under way may have passed the
// index.
func (rr *repairer) checkpointIfAdvanced() {
	if index := rr.holder.stopAt; index != 0 && rr.applied.Index >= index && !rr.holder.spoiled {
		rr.checkpointer.seal()
		rr.host.awaitSaved([]*Group{rr.Group}, func() {
			if rr.holder.stopAt == index {
				rr.holder.stopAt, rr.repair.at = 0, 0
				rr.publish()
				rr.applier.applySoon()
				rr.host.turnSoon()
			}
		})
	}
}

func (rr *repairer) mergeWith(others []string, at *replicapb.Applied) {
	rr.logger().Warn("no replica can send a snapshot; merging checkpoints", "with", others, "index", at.Index)
	m := &merge{
		group: rr.Group, applied: at, builder: rr.keys.NewBuilder(), donors: append([]string{rr.host.name}, others...),
	}
	rr.merge = m
	rr.host.offLoop(func() error {
		m.builder.Set(rr.id.appliedKey(), codec.Encode(at))
		return m.builder.Pause()
	}, m.next)
}

// next goes on once the last piece has been written.
func (m *merge) next(err error) {
	g, h := m.group, m.group.host
	switch {
	case err != nil || !m.stillWanted():
		m.abort(err)
	case m.done:
		g.whenIdle(m.install)
	default:
		request := &replicapb.PieceRequest{Start: g.id.Prefix(), End: g.id.prefixEnd()}
		if m.skippedTo != nil {
			request.Start = m.skippedTo
		} else if m.last != nil {
			request.Start = after(m.last)
		}
		g.repairer.askForPiece(m.donors[0], request, func(reply *replicapb.RepairReply) {
			h.offLoop(func() error { return m.take(reply) }, m.next)
		})
	}
}

// stillWanted reports whether the checkpoint that is being copied is still the replica's own, which its log follows.
func (m *merge) stillWanted() bool {
	g := m.group
	return !g.eraser.erasing && !g.snapshotter.installing && !g.holder.stateless && g.repairer.repair.indexDamaged &&
		!g.holder.boundByPromise() &&
		g.checkpointer.saved == m.applied.Index && g.log.holds(position{m.applied.Term, m.applied.Index})
}

var errLostEverywhere = errors.New("some keys cannot be read in any checkpoint at that index")

// take replicas a piece, and turns to the next donor if that ends at damage. It blocks.
//
// A donor takes over right after the last key that was copied. So each key is either copied, or is known not to exist.
//
// Say one replica has lost a page, and another the next. The second gives the first page's last key, and then neither
// can read on: the point just after that key still lies in the first page. But the second has seen that page end, so
// they go on from the start of the next.
func (m *merge) take(reply *replicapb.RepairReply) error {
	g, piece := m.group, reply.GetPiece()
	if piece == nil || !sameState(m.applied, reply.Saved) {
		return errDonorChanged
	}
	for d := (codec.Decoder{Rest: piece.Pairs}); len(d.Rest) > 0; {
		key, value := d.Bytes(), d.Bytes()
		if adjoins := g.host.config.Adjoins; m.skippedTo != nil && adjoins != nil && g.id != DirectoryGroup &&
			!adjoins(g.id, m.last, m.skippedTo, key, value) {
			return errLostEverywhere
		}
		if splice := g.host.config.Splice; m.switched && splice != nil && g.id != DirectoryGroup {
			value = splice(g.id, m.last, key, value)
		}
		m.builder.Set(key, value)
		m.last = key
		m.failed = 0
		m.switched = false
		m.clearUntil = nil
		m.skippedTo = nil
	}
	switch {
	case len(piece.HoleStart) > 0:
		if bytes.Compare(piece.PageStart, piece.HoleStart) > 0 && bytes.Compare(piece.PageStart, m.clearUntil) > 0 {
			m.clearUntil = bytes.Clone(piece.PageStart)
		}
		m.failed++
		if m.failed == len(m.donors) {
			if m.clearUntil == nil {
				return errLostEverywhere
			}
			m.failed = 0
			m.skippedTo = m.clearUntil
			m.clearUntil = nil
		}
		m.donors, m.switched = append(m.donors[1:], m.donors[0]), true
	case len(piece.Next) == 0:
		m.done = true
		if err := g.repairer.carryLastCopies(m.builder); err != nil {
			return err
		}
		m.builder.Set(g.id.spareAppliedKey(), codec.Encode(m.applied))
		return m.builder.Finish()
	}
	return m.builder.Pause()
}

func (m *merge) install() {
	g := m.group
	if !m.stillWanted() {
		m.abort(nil)
		return
	}
	g.logger().Info("the merged checkpoint is whole", "index", m.applied.Index)
	g.holder.shown = max(g.holder.shown, g.applied.Index)
	g.eraser.replaceKeys(m.builder, m.applied)
}

func (m *merge) abort(cause error) {
	g := m.group
	g.logger().Warn("gave up merging checkpoints, for now", "error", cause)
	g.repairer.merge = nil
	if errors.Is(cause, errLostEverywhere) {
		m.noteFutile()
	}
	for attempt := range g.repairer.repair.tried {
		// A replica may take longer than the pause, and no reassembly begins during one.
		g.repairer.repair.tried[attempt] = g.host.now
	}
	g.host.discard(m.builder)
}

// noteFutile pauses the merges at any index, since a lost page stays lost in later checkpoints. Otherwise replicas that
// still serve would meet at one new index after another, and would never all be stuck at once, as a reassembly needs.
func (m *merge) noteFutile() {
	g, r := m.group, &m.group.repairer.repair
	r.futileMerges++
	if r.futileMerges >= mostFutileMerges || len(m.donors) > len(g.repairer.fellows()) {
		r.futileMerges, r.mergeAt = 0, g.host.now+copyAgainAfter
	}
}
