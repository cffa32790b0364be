package replica

import (
	"errors"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/core/engine"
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
	// stateless says that not even its applied index could be read, so only a snapshot can mend it.
	stateless bool
	// shown is the most that it had applied. It is not ready before it is there again, so that no read goes back in time.
	shown uint64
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
	g.held, g.spoiled = cause, true
	g.repair.at, g.repair.pause = 0, 0
	g.publish()
}

// serving reports whether damage leaves the replica fit to answer and to lead.
func (g *Group) serving() bool { return g.held == nil && !g.spoiled && g.applied.Index >= g.shown }

// wantsSnapshot reports whether the replica would take one even though its log reaches that far.
func (g *Group) wantsSnapshot() bool { return g.held != nil && g.repair.source != "" }

// resume lets a held replica go on if the damage that held it is no longer among that which is left.
func (g *Group) resume(left []*engine.Damage) bool {
	cause, _ := errors.AsType[*engine.Damage](g.held)
	if cause == nil || g.spoiled || g.stateless || slices.ContainsFunc(left, sameKey(cause)) {
		return false
	}
	g.logger().Info("the replica goes on from its last checkpoint", "index", g.sealed.applied.Index)
	g.held, g.spoiled = nil, true
	g.rewind()
	return true
}

// rewind puts the keys, the state machine and Raft back to the last checkpoint, as a restart would.
func (g *Group) rewind() {
	g.rewinding = true
	g.whenIdle(func() {
		if g.erasing || g.installing {
			return
		}
		g.stopRaft()
		g.keys.Rewind()
		g.shown, g.applied = max(g.shown, g.applied.Index), g.sealed.applied
		if g.loadLog(); g.compared {
			g.startRaft()
		}
		g.publish()
		g.occupy(g.host.m.Go, g.state.Load, g.loaded)
	})
}

func (g *Group) loadLog() {
	if !g.log.load(g.applied) {
		g.logger().Error("the log is damaged; other replicas will supply what cannot be read")
		g.distrustLog()
	}
}

// loaded follows the state machine's Load. One that failed is made again when the replica resumes.
func (g *Group) loaded(err error) {
	if g.survives(err, "loading") {
		g.state.Loaded()
	}
	g.spoiled, g.rewinding = false, false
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
