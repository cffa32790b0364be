package replica

import (
	"errors"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Every replica must apply an entry in the same way, so one that cannot read what an entry needs may not guess. It is
// held: it goes back to its last checkpoint, applies nothing and answers no client. It still takes entries and votes,
// so the group keeps its quorum, and it still gives other replicas what they ask for. Once repair.go has mended it, it
// applies its log again from the checkpoint. The node's other groups notice none of this.

// holding is what a replica keeps of being held.
type holding struct {
	// held is the damage that it waits to be rid of, or nil.
	held error
	// spoiled says that its keys and its state machine may have half of a batch, or disagree.
	spoiled   bool
	rewinding bool
	// failedOn is the proposal that it could not apply, if that is why. firstTime says that it has never applied that
	// one.
	failedOn  proposalID
	firstTime bool
	// stateless says that its state is of no use, so only a snapshot can mend it: its applied index cannot be read, or
	// see void.go, erase.go and divergence.go.
	stateless bool
	// shown is the most that it had applied. It is not ready before it is there again, so that no read goes back in
	// time.
	shown uint64
	// stopAt, unless zero, is an index at which it is to make a checkpoint before it goes on. See merge.go.
	stopAt uint64
}

// holder holds a replica that meets damage, and lets it go on once that is repaired or the proposal is void.
type holder struct {
	*Group

	holding
	promised position // see void.go
}

func isDamage(err error) bool { return errors.Is(err, engine.ErrDamaged) }

// survives reports whether err is nil. Damage holds the replica. Any other error ends the process.
func (hd *holder) survives(err error, doing string) bool {
	if isDamage(err) {
		hd.hold(fmt.Errorf("%s: %w", doing, err))
	} else if err != nil {
		hd.host.must(err, fmt.Sprintf("group %d: %s", hd.id, doing))
	}
	return err == nil
}

func (hd *holder) hold(cause error) {
	if hd.held != nil || hd.eraser.erasing {
		return
	}
	hd.logger().Error("the replica applies nothing until it is repaired", "error", cause)
	hd.held = cause
	hd.spoiled = true
	hd.stopAt = 0
	hd.repairer.progress.Hurry()
	hd.publish()
}

// serving reports whether damage leaves the replica fit to answer and to lead.
func (hd *holder) serving() bool {
	return hd.held == nil && !hd.spoiled && hd.applied.Index >= hd.shown && hd.applied.Marker == nil && hd.stopAt == 0 &&
		!hd.log.head.Diverged
}

// wantsSnapshot reports whether the replica would take one even though its log reaches that far.
func (hd *holder) wantsSnapshot() bool { return hd.held != nil && hd.repairer.remedy.source != "" }

func (hd *holder) excused() bool {
	return hd.held != nil && findVoid(hd.log.committedVoids(), hd.failedOn) >= 0
}

// backlogged reports whether the replica has so much to apply that it should take no more entries. One that is held
// takes all that its leader can have proposed if that is held too, since a void would come after those.
func (hd *holder) backlogged() bool {
	if hd.held != nil {
		return hd.log.backlogOver(max(hd.applied.Index, hd.shown, hd.failedOn.index), 2*unappliedBytes)
	}
	return hd.log.backlogOver(hd.applied.Index, backlogBytes)
}

// resume lets a held replica go on if the damage that held it is no longer among that which is left, or if the proposal
// that needed it is void.
func (hd *holder) resume(left []*engine.Damage) bool {
	cause, _ := errors.AsType[*engine.Damage](hd.held)
	if cause == nil || hd.spoiled || hd.stateless || hd.boundByPromise() ||
		slices.ContainsFunc(left, repair.SameKey(cause)) && !hd.excused() {
		return false
	}
	hd.logger().Info("the replica goes on from its last checkpoint", "index", hd.checkpointer.sealed.applied.Index)
	hd.holding = holding{spoiled: true, shown: hd.shown}
	hd.rewind()
	return true
}

// unread reports whether the replica is stateless because its applied index could not be read.
func (hd *holder) unread() bool {
	return hd.stateless && !hd.eraser.abandoned() && !errors.Is(hd.held, errDiverged)
}

// reopen starts over from an applied index that could not be read at the start, and now can.
func (hd *holder) reopen(applied *replicapb.Applied) {
	hd.logger().Info("the replica's state can be read again", "index", applied.Index)
	if !hd.log.holds(position{applied.Term, applied.Index}) {
		hd.distrustLog()
	}
	hd.stopRaft() // it would put back a commit index from before the checkpoint could be read
	hd.applied, hd.checkpointer.sealed.applied, hd.checkpointer.saved, hd.holding = applied, applied, applied.Index, holding{spoiled: true}
	hd.log.alignWith(applied)
	hd.rewind()
}

// rewind puts the keys, the state machine and Raft back to the last checkpoint, as a restart would.
func (hd *holder) rewind() {
	hd.rewinding = true
	hd.whenIdle(func() {
		// It reads from the last checkpoint that is durable, so that retire.go can carry all after that forward.
		older, reader := hd.log.from(max(hd.checkpointer.saved, hd.log.head.BaseIndex)+1), hd.host.logs.Reader()
		hd.occupy(hd.host.m.Go, func() error { reader.Fill(older); return nil }, func(error) {
			hd.whenIdle(func() { hd.rewindWith(older) })
		})
	})
}

func (hd *holder) rewindWith(older *wal.Fragment) {
	if hd.eraser.erasing || hd.snapshotter.installing || !hd.rewinding {
		return
	}
	hd.stopRaft()
	hd.keys.Rewind()
	hd.shown, hd.applied = max(hd.shown, hd.applied.Index), hd.checkpointer.sealed.applied
	hd.loadLog(older)
	if hd.verifier.compared {
		hd.startRaft()
	}
	hd.publish()
	hd.occupy(hd.host.m.Go, hd.state.Load, hd.loaded)
}

func (hd *holder) loadLog(older *wal.Fragment) {
	if !hd.log.load(hd.applied, older) {
		hd.logger().Error("the log is damaged; other replicas will supply what cannot be read")
		hd.distrustLog()
	}
}

// loaded follows the state machine's Load. One that failed is made again when the replica resumes.
func (hd *holder) loaded(err error) {
	if hd.survives(err, "loading") {
		hd.state.Loaded()
		hd.repairer.loadedStandIns = hd.repairer.mayHaveStandIns()
		hd.repairer.keepSkipped()
	} else if hd.node != nil {
		hd.stopRaft()
		hd.startRaft() // as one that is held
	}
	hd.spoiled, hd.rewinding = false, false
	hd.repairer.checkpointIfAdvanced()
	hd.publish()
}

// distrustLog has the replica go on as if from an old disk.
func (hd *holder) distrustLog() {
	hd.host.watermark.disarm()
	hd.verifier.intact, hd.log.head.CaughtUp = false, false
	hd.verifier.suspect()
}

// yieldToSource has a held leader hand over to the node whose snapshot it needs, since only a leader sends one.
func (hd *holder) yieldToSource() {
	if hd.wantsSnapshot() && hd.host.now%(second/4) == 0 {
		hd.node.TransferLeader(raftID(hd.host.name)) // calls off the last try, whose message may have been lost
		hd.node.TransferLeader(raftID(hd.repairer.remedy.source))
		hd.pipeline.touch()
	}
}
