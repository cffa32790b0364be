package replica

import (
	"errors"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

var errAbandoned = errors.New("the group has left its history behind")

// eraser empties a replica that has moved away, or whose history the group has given up. All of it rests on one rule:
//
//	Only destroy deletes a replica's keys, and it first sets aside every write that their successor is not known to have (unfiled.go).
//
// A log is dropped with those keys, or else is kept until its writes have been rescued (kept.go).
type eraser struct {
	*Group

	erasing bool
	// rival says that the replica has a history which the group lacks, and was not only behind.
	rival bool
	// setAside says that the replica has set aside what these keys owed.
	setAside bool
	// failure is why the keys could not be destroyed, and retryAt is when that may next be tried.
	failure error
	retryAt ticks
}

// successor is what takes the place of a replica's keys.
type successor struct {
	keys *segments.Builder // nil for none
	// holdings are from the Auditor of the group's leader. They are nil if nothing is known.
	holdings []byte
	// commit, if set, runs on the loop once nothing can keep the old keys any more. load, if set, runs on the worker
	// that has replaced them.
	commit, load func()
}

// destroy replaces the replica's keys, and tells done whether it has. If it cannot set aside what they owe, it keeps
// them and raises an alarm.
func (er *eraser) destroy(next successor, done func(destroyed bool)) {
	h := er.host
	replace := func() {
		if next.commit != nil {
			next.commit()
		}
		er.whenIdle(func() {
			er.occupy(h.m.Go, func() error {
				if next.keys == nil {
					if err := er.purger.forgetPurge(); err != nil {
						return err
					}
				}
				err := er.keys.Replace(next.keys)
				if err == nil && next.load != nil {
					next.load()
				}
				return err
			}, func(err error) {
				if next.keys != nil || !isDamage(err) {
					h.must(err, "replacing a replica's keys")
				}
				er.setAside, er.failure = false, nil
				done(true)
			})
		})
	}
	er.snapshotter.abortIncoming()
	er.stopRaft()
	er.snapshotter.installing = true
	er.publish()
	if !er.mustKeep(next.holdings) {
		replace()
		return
	}
	er.setAsideOwed(next.holdings, func(ok bool) {
		if ok {
			replace()
			return
		}
		if next.keys != nil {
			h.discard(next.keys)
		}
		er.goOn()
		done(false)
	})
}

// goOn returns a replica whose keys have stayed to Raft.
func (er *eraser) goOn() {
	er.snapshotter.installing = false
	if er.verifier.compared {
		er.startRaft()
	}
	er.wake()
	er.publish()
}

// waiting reports whether it is too soon to try again to destroy the keys.
func (er *eraser) waiting() bool { return er.host.now < er.retryAt }

func (er *eraser) occupied() bool { return er.erasing || er.snapshotter.installing }

// hasSetAside reports whether a replica that has moved away has set aside what it owes. If not, it begins to. That
// cannot wait for destroy, since the replica stays for as long as its leader has damage, which may be for ever.
func (er *eraser) hasSetAside(holdings []byte) bool {
	if er.setAside || !er.mustKeep(holdings) {
		return true
	}
	if !er.occupied() && !er.waiting() {
		er.snapshotter.abortIncoming()
		er.stopRaft()
		er.snapshotter.installing = true
		er.publish()
		er.setAsideOwed(holdings, func(bool) { er.goOn() })
	}
	return false
}

// erase gives up a replica that the group has left behind. Damage is no reason for that (repair.go), but see
// reassemble.go. An empty replica follows it. To the other voters that is a wiped disk, and a crash half way leaves an
// old one; they are ready for both.
//
// The empty replica still has the old keys, until a snapshot replaces them. Their history is of no use, but they may
// have the only sound copy of a value, and nobody may know that until the snapshot is read. So it is held, and its
// log's head says that the keys are abandoned. The old log's entries stay within reach for the same reason (kept.go),
// and any writes of either that the group lacks go to the ledger (rescue.go). All that holds even if the group has
// moved away: the empty replica then stays until the leader has no more use for it (hearLeader).
func (er *eraser) erase(why string) { er.abandon(why, false) }

// eraseOutdated is erase for a replica that lacks a committed Restart. The voters that committed it have all that this
// one acknowledged and the group kept, so its successor has forgotten nothing that counts, as long as it remembers the
// term. If that passed for an emptied disk, one node that boots late would void the standing word (absent.go).
func (er *eraser) eraseOutdated(why string) {
	forked := er.rival || er.log.head.Forked
	er.abandon(why, er.log.head.CaughtUp && !er.holder.stateless && !forked && !er.verifier.unplaced())
}

func (er *eraser) abandon(why string, caughtUp bool) {
	if er.occupied() {
		return
	}
	h, l := er.host, er.log
	_, audits := er.state.(Auditor)
	unsaved := er.checkpointer.sealed.applied.Index == 0 && !er.holder.stateless
	abandons := !unsaved || audits && l.last().index != 0
	stretches := l.stretchesOf(givenUp, []*wal.Fragment{{Slots: l.slots}})
	if !er.abandoned() {
		for _, k := range l.head.Kept {
			k.Last = nil // It was the log of earlier keys.
		}
		for _, k := range stretches {
			k.Last = &replicapb.Position{Term: l.last().term, Index: l.last().index}
		}
	}
	if len(stretches) > 0 {
		l.setKept(append(l.head.Kept, stretches...))
	}
	next, inherits := er.closeLog(why)
	if abandons {
		next.log.head.Diverged, next.log.head.MayHaveLed = l.head.Diverged, l.head.MayHaveLed
		next.applied.Reassembled = er.applied.Reassembled || l.state.GetReassembled()
		if next.log.head.Abandoned, next.applied.Summary = true, er.applied.Summary; len(er.applied.Summary) == 0 {
			next.applied.Summary = l.state.GetSummary() // The keys cannot be read, so nothing else names their entries.
		}
	}
	next.log.head.CaughtUp = caughtUp
	if caughtUp {
		next.log.adoptTerm(er.term())
	}
	inherits = inherits || abandons || caughtUp
	if inherits {
		next.log.saveHeadWith(next.applied)
	}
	er.whenIdle(func() {
		er.state.Close()
		er.keys.Rewind()
		save := func() error {
			if err := er.purger.forgetPurge(); err != nil {
				return err
			}
			return er.keys.Save()
		}
		er.occupy(h.m.Go, save, func(err error) {
			if !isDamage(err) {
				h.must(err, "erasing a replica")
			}
			if g := er.makeWayFor(next, inherits); abandons && unsaved {
				g.eraser.replaceKeys(nil, g.applied) // It has no value that a snapshot could need.
			}
		})
	})
}

// eraseKeysToo erases a replica of which the group needs nothing but the writes that the holdings lack.
func (er *eraser) eraseKeysToo(why string, holdings []byte) {
	if er.occupied() || er.waiting() {
		return
	}
	var next storedReplica
	var inherits bool
	closeLog := func() {
		// the next snapshot may need the others' room
		er.log.head.Kept = keptFor(er.log.head.Kept, beyondGap, givenUp, overtaken, unreadable)
		next, inherits = er.closeLog(why)
		inherits = inherits || len(er.host.unfiled[er.id]) > 0
		if inherits {
			next.log.saveHeadWith(next.applied)
		}
		er.whenIdle(er.state.Close)
	}
	er.destroy(successor{holdings: holdings, commit: closeLog}, func(destroyed bool) {
		if destroyed {
			er.makeWayFor(next, inherits)
		}
	})
}

// closeLog takes the replica out of use and drops its log, but for what is kept. It returns the empty replica that is
// to follow, and whether that inherits anything.
func (er *eraser) closeLog(why string) (next storedReplica, inherits bool) {
	h := er.host
	er.logger().Info("erasing the replica", "because", why)
	er.erasing = true
	// A replica that has moved away leaves a log that says it has not caught up, or none. The node's others keep their
	// proof.
	if !er.verifier.unplaced() {
		h.watermark.disarm()
	}
	er.snapshotter.abortIncoming()
	er.stopRaft()
	er.publish()

	forked := er.log.head.Forked
	inherits = forked || len(er.log.head.Kept) > 0
	er.log.erase(inherits)
	next = h.emptyReplica(er.id)
	if inherits {
		next.log.head.Forked, next.log.head.Kept = forked, er.log.head.Kept
	}
	h.syncer.request()
	h.turnSoon()
	return next, inherits
}

// makeWayFor removes the replica from its host, and returns the one that has its place, or nil.
func (er *eraser) makeWayFor(next storedReplica, inherits bool) *Group {
	h := er.host
	h.remove(er.Group)
	if inherits {
		h.openGroup(next)
	}
	h.Place(er.id, er.placement)
	return h.groups[er.id]
}

func (er *eraser) abandoned() bool { return er.log.head.Abandoned }

// hasWholeLog reports whether a replica with abandoned keys has been sent all that its group has ever committed.
func (er *eraser) hasWholeLog() bool {
	l := er.log
	return er.abandoned() && !er.waiting() && er.verifier.compared && l.head.BaseIndex == 0 && !l.hasGap() &&
		l.head.Commit >= max(er.verifier.bestLog.index, foundingIndex)
}

// startOver deletes the abandoned keys, and applies the log from its first entry. It is for when no replica can send a
// snapshot.
func (er *eraser) startOver() {
	er.logger().Warn("no other replica can send a snapshot; applying the whole log")
	er.replaceKeys(nil, er.applied)
}

// replaceKeys puts other keys in the replica's place, or none, and applies the log from the entry after theirs.
func (er *eraser) replaceKeys(with *segments.Builder, applied *replicapb.Applied) {
	er.replaceKeysBy(successor{keys: with}, applied)
}

func (er *eraser) replaceKeysBy(next successor, applied *replicapb.Applied) {
	er.destroy(next, func(destroyed bool) {
		er.repairer.merge, er.repairer.reassembly = nil, nil
		if !destroyed {
			return
		}
		er.snapshotter.installing = false
		er.log.head.Abandoned = false
		er.checker.forget()
		er.holder.holding = holding{spoiled: true, shown: er.holder.shown}
		er.repairer.progress.IndexDamaged = false
		er.applied, er.checkpointer.sealed.applied, er.checkpointer.saved = applied, applied, applied.Index
		er.log.head.Commit = max(er.log.head.Commit, applied.Index) // another replica may have known more to be committed
		er.log.saveHead()
		er.host.syncer.request()
		er.host.turnSoon()
		er.holder.rewind()
	})
}
