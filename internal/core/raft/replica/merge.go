package replica

import (
	"errors"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// A replica whose index is damaged, and which nobody can send a snapshot, merges its checkpoint with those of others
// (repair.Merge). This file finds checkpoints that can be merged, and installs the result.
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

// merge is one that is under way, with the keys that it is making.
type merge struct {
	*repair.Merge
	group   *Group
	builder *segments.Builder
}

// mergeOrAdvance reports whether a merge, or the way to another replica's checkpoint, is under way.
func (round *repairRound) mergeOrAdvance() bool {
	g := round.group
	r := &round.group.repairer.remedy
	own := round.saved
	if g.repairer.merging() {
		return true
	}
	if !g.repairer.progress.IndexDamaged || g.holder.stateless || own == nil || own.Marker != nil || g.repairer.reassembly != nil ||
		g.holder.boundByPromise() ||
		g.host.now < r.mergeAt || g.repairer.troubledSince == 0 || g.host.now-g.repairer.troubledSince < mergeAfter {
		return false
	}
	var level []string
	var ahead []uint64
	for _, node := range g.repairer.fellows() {
		switch reply := round.Replies[node]; {
		case reply.GetSaved() == nil || reply.Abandoned:
		case repair.SameState(own, reply.Saved):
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
func (r *remedy) mayTry(now ticks, attempt string) bool {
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
				rr.holder.stopAt = 0
				rr.progress.EndPause()
				rr.publish()
				rr.applier.applySoon()
				rr.host.turnSoon()
			}
		})
	}
}

func (rr *repairer) mergeWith(others []string, at *replicapb.Applied) {
	rr.logger().Warn("no replica can send a snapshot; merging checkpoints", "with", others, "index", at.Index)
	id, config := rr.id, &rr.host.config
	m := &merge{group: rr.Group, builder: rr.keys.NewBuilder()}
	m.Merge = &repair.Merge{
		Applied: at, Keys: engine.Range{Start: id.Prefix(), End: id.prefixEnd()},
		Donors: append([]string{rr.host.name}, others...), To: m.builder,
	}
	if config.Splice != nil && id != DirectoryGroup {
		m.Splice = func(previous, key, value []byte) []byte { return config.Splice(id, previous, key, value) }
	}
	if config.Adjoins != nil && id != DirectoryGroup {
		m.Adjoins = func(previous, from, key, value []byte) bool { return config.Adjoins(id, previous, from, key, value) }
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
	case m.Done():
		g.whenIdle(m.install)
	default:
		donor, request := m.Next()
		g.repairer.askForPiece(donor, request, func(reply *replicapb.RepairReply) {
			h.offLoop(func() error { return m.take(reply) }, m.next)
		})
	}
}

// stillWanted reports whether the checkpoint that is being copied is still the replica's own, which its log follows.
func (m *merge) stillWanted() bool {
	g := m.group
	return !g.eraser.erasing && !g.snapshotter.installing && !g.holder.stateless && g.repairer.progress.IndexDamaged &&
		!g.holder.boundByPromise() &&
		g.checkpointer.saved == m.Applied.Index && g.log.holds(position{m.Applied.Term, m.Applied.Index})
}

// take writes a piece, and ends the new keys after the last. It blocks.
func (m *merge) take(reply *replicapb.RepairReply) error {
	if err := m.Take(reply); err != nil {
		return err
	}
	if m.Done() {
		return m.group.repairer.finishKeys(m.builder, m.Applied)
	}
	return m.builder.Pause()
}

// finishKeys adds what follows the state in merged or reassembled keys. It blocks.
func (rr *repairer) finishKeys(builder *segments.Builder, applied *replicapb.Applied) error {
	if err := rr.carryLastCopies(builder); err != nil {
		return err
	}
	builder.Set(rr.id.spareAppliedKey(), codec.Encode(applied))
	return builder.Finish()
}

func (m *merge) install() {
	g := m.group
	if !m.stillWanted() {
		m.abort(nil)
		return
	}
	g.logger().Info("the merged checkpoint is whole", "index", m.Applied.Index)
	g.holder.shown = max(g.holder.shown, g.applied.Index)
	g.eraser.replaceKeys(m.builder, m.Applied)
}

func (m *merge) abort(cause error) {
	g := m.group
	g.logger().Warn("gave up merging checkpoints, for now", "error", cause)
	g.repairer.merge = nil
	if errors.Is(cause, repair.ErrLostEverywhere) {
		m.noteFutile()
	}
	for attempt := range g.repairer.remedy.tried {
		// A replica may take longer than the pause, and no reassembly begins during one.
		g.repairer.remedy.tried[attempt] = g.host.now
	}
	g.host.discard(m.builder)
}

// noteFutile pauses the merges at any index, since a lost page stays lost in later checkpoints. Otherwise replicas that
// still serve would meet at one new index after another, and would never all be stuck at once, as a reassembly needs.
func (m *merge) noteFutile() {
	g, r := m.group, &m.group.repairer.remedy
	r.futileMerges++
	if r.futileMerges >= mostFutileMerges || len(m.Donors) > len(g.repairer.fellows()) {
		r.futileMerges, r.mergeAt = 0, g.host.now+copyAgainAfter
	}
}
