package replica

import (
	"errors"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

var errAbandoned = errors.New("the group has left its history behind")

// eraser empties a replica that has moved away, or whose history the group has given up.
type eraser struct {
	*Group

	erasing bool
	// preserved is the latest name for which PreserveLog has succeeded, and preserveAt is when leave may next try.
	preserved  atomic.Pointer[string]
	preserveAt ticks
}

// erase gives up a replica that the group has left behind. Damage is no reason for that (repair.go), but see reassemble.go.
// An empty replica follows it. To the other voters that is a wiped disk, and a crash half way leaves an old one; they are ready for both.
//
// The empty replica still has the old keys, until a snapshot replaces them. Their history is of no use, but they may have
// the only sound copy of a value, and nobody may know that until the snapshot is read. So it is held, and its log's
// head says that the keys are abandoned. The old log's entries stay within reach for the same reason (kept.go),
// and any of their writes that the group lacks go to the ledger (rescue.go). All that holds even if the group has moved away:
// the empty replica then stays until the leader has no more use for it (hearLeader).
func (er *eraser) erase(why string) { er.giveUp(why, true, false) }

// eraseKeysToo is erase for a replica whose keys are known to have nothing that the group needs.
func (er *eraser) eraseKeysToo(why string) { er.giveUp(why, false, false) }

// eraseOutdated is erase for a replica that lacks a committed Restart. The voters that committed it have all that this
// one acknowledged and the group kept, so its successor has forgotten nothing that counts, as long as it remembers the term.
// If that passed for an emptied disk, one node that boots late would void the standing word (absent.go).
func (er *eraser) eraseOutdated(why string) {
	er.giveUp(why, true, er.log.head.CaughtUp && !er.holder.stateless && !er.log.head.Forked && !er.verifier.unplaced())
}

func (er *eraser) giveUp(why string, keepKeys, caughtUp bool) {
	h := er.host
	if er.erasing || er.snapshotter.installing {
		return
	}
	er.logger().Info("erasing the replica", "because", why)
	er.erasing = true
	h.watermark.disarm()
	er.snapshotter.abortIncoming()
	er.stopRaft()
	er.publish()

	forked := er.log.head.Forked && !er.verifier.unplaced()
	if keepKeys {
		er.log.keep(givenUp, &fragment{slots: er.log.slots})
	} else { // the next snapshot may need their room
		er.log.head.Kept = keptFor(er.log.head.Kept, beyondGap, givenUp, overtaken, unreadable)
	}
	keepHead := forked || len(er.log.head.Kept) > 0 && (keepKeys || !er.verifier.unplaced())
	er.log.erase(keepHead)
	next, finish := h.emptyReplica(er.id), func() error { return er.keys.Replace(nil) }
	if keepKeys = keepKeys && (er.checkpointer.sealed.applied.Index != 0 || er.holder.stateless); keepKeys {
		next.log.head.Abandoned, next.applied.Summary, finish = true, er.applied.Summary, er.keys.Save
	}
	if next.log.head.CaughtUp = caughtUp; caughtUp {
		next.log.adoptTerm(er.term())
	}
	if keepHead {
		next.log.head.Forked, next.log.head.Kept = forked, er.log.head.Kept
	}
	inherits := keepKeys || caughtUp || keepHead
	if inherits {
		next.log.saveHeadWith(next.applied)
	}
	h.syncer.request()
	h.turnSoon()
	er.whenIdle(func() {
		er.state.Close()
		er.keys.Rewind()
		er.occupy(h.m.Go, finish, func(err error) {
			if !isDamage(err) {
				h.must(err, "erasing a replica")
			}
			if h.remove(er.Group); inherits {
				h.openGroup(next)
			}
			h.Place(er.id, er.placement)
		})
	})
}

func (er *eraser) abandoned() bool { return er.log.head.Abandoned }

// hasWholeLog reports whether a replica with abandoned keys has been sent all that its group has ever committed.
func (er *eraser) hasWholeLog() bool {
	l := er.log
	return er.abandoned() && er.verifier.compared && l.head.BaseIndex == 0 && !l.hasGap() && l.head.Commit >= max(er.verifier.bestLog.index, foundingIndex)
}

// startOver deletes the abandoned keys, and applies the log from its first entry. It is for when no replica can send a snapshot.
func (er *eraser) startOver() {
	er.logger().Warn("no other replica can send a snapshot; applying the whole log")
	er.replaceKeys(nil, er.applied)
}

// replaceKeys puts other keys in the replica's place, or none, and applies the log from the entry after theirs.
func (er *eraser) replaceKeys(with *segments.Builder, applied *replicapb.Applied) {
	er.snapshotter.abortIncoming()
	er.stopRaft()
	er.snapshotter.installing = true
	er.publish()
	er.whenIdle(func() {
		er.occupy(er.host.m.Go, func() error { return er.keys.Replace(with) }, func(err error) {
			er.host.must(err, "replacing a replica's keys")
			er.snapshotter.installing, er.log.head.Abandoned, er.holder.holding = false, false, holding{spoiled: true, shown: er.holder.shown}
			er.repairer.merge, er.repairer.reassembly, er.repairer.repair.indexDamaged = nil, nil, false
			er.applied, er.checkpointer.sealed.applied, er.checkpointer.saved = applied, applied, applied.Index
			er.log.head.Commit = max(er.log.head.Commit, applied.Index) // another replica may have known more to be committed
			er.log.saveHead()
			er.host.syncer.request()
			er.host.turnSoon()
			er.holder.rewind()
		})
	})
}
