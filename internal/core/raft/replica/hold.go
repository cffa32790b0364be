package replica

import (
	"errors"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Every replica must apply an entry in the same way, so one that cannot read what an entry needs may not guess. It is
// held: it goes back to its last checkpoint, applies nothing and answers no client. It still takes entries and votes, so
// the group keeps its quorum, and it still gives other replicas what they ask for. Once repair.go has mended it, it
// applies its log again from the checkpoint. The node's other groups notice none of this.

// holding is what a replica keeps of being held.
type holding struct {
	// held is the damage that it waits to be rid of, or nil.
	held error
	// spoiled says that its keys and its state machine may have half of a batch, or disagree.
	spoiled   bool
	rewinding bool
	// failedOn is the proposal that it could not apply, if that is why. firstTime says that it has never applied that one.
	failedOn  proposalID
	firstTime bool
	// stateless says that its state is of no use, so only a snapshot can mend it: its applied index cannot be read, or see void.go and erase.go.
	stateless bool
	// shown is the most that it had applied. It is not ready before it is there again, so that no read goes back in time.
	shown uint64
	// stopAt, unless zero, is an index at which it is to make a checkpoint before it goes on. See merge.go.
	stopAt uint64
}

func isDamage(err error) bool { return errors.Is(err, engine.ErrDamaged) }

// survives reports whether err is nil. Damage holds the replica. Any other error ends the process.
func (g *Group) survives(err error, doing string) bool {
	if isDamage(err) {
		g.hold(fmt.Errorf("%s: %w", doing, err))
	} else if err != nil {
		g.host.must(err, fmt.Sprintf("group %d: %s", g.id, doing))
	}
	return err == nil
}

func (g *Group) hold(cause error) {
	if g.held != nil || g.erasing {
		return
	}
	g.logger().Error("the replica applies nothing until it is repaired", "error", cause)
	g.held, g.spoiled, g.stopAt = cause, true, 0
	g.repair.at, g.repair.pause = 0, 0
	g.publish()
}

// serving reports whether damage leaves the replica fit to answer and to lead.
func (g *Group) serving() bool {
	return g.held == nil && !g.spoiled && g.applied.Index >= g.shown && g.applied.Marker == nil && g.stopAt == 0
}

// wantsSnapshot reports whether the replica would take one even though its log reaches that far.
func (g *Group) wantsSnapshot() bool { return g.held != nil && g.repair.source != "" }

func (g *Group) excused() bool {
	return g.held != nil && findVoid(g.log.committedVoids(), g.failedOn) >= 0
}

// backlogged reports whether the replica has so much to apply that it should take no more entries. One that is held
// takes all that its leader can have proposed if that is held too, since a void would come after those.
func (g *Group) backlogged() bool {
	if g.held != nil {
		return g.log.backlogOver(max(g.applied.Index, g.shown, g.failedOn.index), 2*unappliedBytes)
	}
	return g.log.backlogOver(g.applied.Index, backlogBytes)
}

// resume lets a held replica go on if the damage that held it is no longer among that which is left, or if the proposal
// that needed it is void.
func (g *Group) resume(left []*engine.Damage) bool {
	cause, _ := errors.AsType[*engine.Damage](g.held)
	if cause == nil || g.spoiled || g.stateless || g.boundByPromise() || slices.ContainsFunc(left, sameKey(cause)) && !g.excused() {
		return false
	}
	g.logger().Info("the replica goes on from its last checkpoint", "index", g.sealed.applied.Index)
	g.holding = holding{spoiled: true, shown: g.shown}
	g.rewind()
	return true
}

// unread reports whether the replica is stateless because its applied index could not be read.
func (g *Group) unread() bool {
	return g.stateless && !g.abandoned() && !errors.Is(g.held, errDiverged)
}

// reopen starts over from an applied index that could not be read at the start, and now can.
func (g *Group) reopen(applied *replicapb.Applied) {
	g.logger().Info("the replica's state can be read again", "index", applied.Index)
	if !g.log.holds(position{applied.Term, applied.Index}) {
		g.distrustLog()
	}
	g.stopRaft() // it would put back a commit index from before the checkpoint could be read
	g.applied, g.sealed.applied, g.saved, g.holding = applied, applied, applied.Index, holding{spoiled: true}
	g.log.alignWith(applied)
	g.rewind()
}

// rewind puts the keys, the state machine and Raft back to the last checkpoint, as a restart would.
func (g *Group) rewind() {
	g.rewinding = true
	g.whenIdle(func() {
		// It reads from the last checkpoint that is durable, so that retire.go can carry all after that forward.
		older, reader := g.log.from(max(g.saved, g.log.head.BaseIndex)+1), g.host.logs.reader()
		g.occupy(g.host.m.Go, func() error { reader.fill(older); return nil }, func(error) {
			g.whenIdle(func() { g.rewindWith(older) })
		})
	})
}

func (g *Group) rewindWith(older *fragment) {
	if g.erasing || g.installing || !g.rewinding {
		return
	}
	g.stopRaft()
	g.keys.Rewind()
	g.shown, g.applied = max(g.shown, g.applied.Index), g.sealed.applied
	if g.loadLog(older); g.compared {
		g.startRaft()
	}
	g.publish()
	g.occupy(g.host.m.Go, g.state.Load, g.loaded)
}

func (g *Group) loadLog(older *fragment) {
	if !g.log.load(g.applied, older) {
		g.logger().Error("the log is damaged; other replicas will supply what cannot be read")
		g.distrustLog()
	}
}

// loaded follows the state machine's Load. One that failed is made again when the replica resumes.
func (g *Group) loaded(err error) {
	if g.survives(err, "loading") {
		g.state.Loaded()
		g.keepSkipped()
	} else if g.node != nil {
		g.stopRaft()
		g.startRaft() // as one that is held
	}
	g.spoiled, g.rewinding = false, false
	g.checkpointIfAdvanced()
	g.publish()
}

// distrustLog has the replica go on as if from an old disk.
func (g *Group) distrustLog() {
	g.host.watermark.disarm()
	g.intact, g.log.head.CaughtUp = false, false
	g.suspect()
}

// yieldToSource has a held leader hand over to the node whose snapshot it needs, since only a leader sends one.
func (g *Group) yieldToSource() {
	if g.wantsSnapshot() && g.host.now%(second/4) == 0 {
		g.node.TransferLeader(raftID(g.host.name)) // calls off the last try, whose message may have been lost
		g.node.TransferLeader(raftID(g.repair.source))
		g.touch()
	}
}
