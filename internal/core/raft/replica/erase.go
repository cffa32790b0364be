package replica

import (
	"errors"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

var errAbandoned = errors.New("the group has left its history behind")

// erase gives up a replica that the group has left behind. Damage is no reason for that (repair.go), but see reassemble.go.
// An empty replica follows it. To the other voters that is a wiped disk, and a crash half way leaves an old one; they are ready for both.
//
// The empty replica still has the old keys, until a snapshot replaces them. Their history is of no use, but they may have
// the only sound copy of a value, and nobody may know that until the snapshot is read. So it is held, and its log's
// head says that the keys are abandoned. The old log's entries stay within reach for the same reason (kept.go),
// and any of their writes that the group lacks go to the ledger (rescue.go). All that holds even if the group has moved away:
// the empty replica then stays until the leader has no more use for it (hearLeader).
func (g *Group) erase(why string) { g.giveUp(why, true, false) }

// eraseKeysToo is erase for a replica whose keys are known to have nothing that the group needs.
func (g *Group) eraseKeysToo(why string) { g.giveUp(why, false, false) }

// eraseOutdated is erase for a replica that lacks a committed Restart. The voters that committed it have all that this
// one acknowledged and the group kept, so its successor has forgotten nothing that counts, as long as it remembers the term.
// If that passed for an emptied disk, one node that boots late would void the standing word (absent.go).
func (g *Group) eraseOutdated(why string) {
	g.giveUp(why, true, g.log.head.CaughtUp && !g.stateless && !g.log.head.Forked && !g.unplaced())
}

func (g *Group) giveUp(why string, keepKeys, caughtUp bool) {
	h := g.host
	if g.erasing || g.installing {
		return
	}
	g.logger().Info("erasing the replica", "because", why)
	g.erasing = true
	h.watermark.disarm()
	g.abortIncoming()
	g.stopRaft()
	g.publish()

	forked := g.log.head.Forked && !g.unplaced()
	if keepKeys {
		g.log.keep(givenUp, &fragment{slots: g.log.slots})
	} else { // the next snapshot may need their room
		g.log.head.Kept = keptFor(g.log.head.Kept, beyondGap, givenUp, overtaken, unreadable)
	}
	keepHead := forked || len(g.log.head.Kept) > 0 && (keepKeys || !g.unplaced())
	g.log.erase(keepHead)
	next, finish := h.emptyReplica(g.id), func() error { return g.keys.Replace(nil) }
	if keepKeys = keepKeys && (g.sealed.applied.Index != 0 || g.stateless); keepKeys {
		next.log.head.Abandoned, next.applied.Summary, finish = true, g.applied.Summary, g.keys.Save
	}
	if next.log.head.CaughtUp = caughtUp; caughtUp {
		next.log.adoptTerm(g.term())
	}
	if keepHead {
		next.log.head.Forked, next.log.head.Kept = forked, g.log.head.Kept
	}
	inherits := keepKeys || caughtUp || keepHead
	if inherits {
		next.log.saveHeadWith(next.applied)
	}
	h.syncer.request()
	h.turnSoon()
	g.whenIdle(func() {
		g.state.Close()
		g.keys.Rewind()
		g.occupy(h.m.Go, finish, func(err error) {
			if !isDamage(err) {
				h.must(err, "erasing a replica")
			}
			if h.remove(g); inherits {
				h.openGroup(next)
			}
			h.Place(g.id, g.placement)
		})
	})
}

func (g *Group) abandoned() bool { return g.log.head.Abandoned }

// hasWholeLog reports whether a replica with abandoned keys has been sent all that its group has ever committed.
func (g *Group) hasWholeLog() bool {
	l := g.log
	return g.abandoned() && g.compared && l.head.BaseIndex == 0 && !l.hasGap() && l.head.Commit >= max(g.bestLog.index, foundingIndex)
}

// startOver deletes the abandoned keys, and applies the log from its first entry. It is for when no replica can send a snapshot.
func (g *Group) startOver() {
	g.logger().Warn("no other replica can send a snapshot; applying the whole log")
	g.replaceKeys(nil, g.applied)
}

// replaceKeys puts other keys in the replica's place, or none, and applies the log from the entry after theirs.
func (g *Group) replaceKeys(with *segments.Builder, applied *replicapb.Applied) {
	g.abortIncoming()
	g.stopRaft()
	g.installing = true
	g.publish()
	g.whenIdle(func() {
		g.occupy(g.host.m.Go, func() error { return g.keys.Replace(with) }, func(err error) {
			g.host.must(err, "replacing a replica's keys")
			g.installing, g.log.head.Abandoned, g.holding = false, false, holding{spoiled: true, shown: g.shown}
			g.merge, g.reassembly, g.repair.indexDamaged = nil, nil, false
			g.applied, g.sealed.applied, g.saved = applied, applied, applied.Index
			g.log.head.Commit = max(g.log.head.Commit, applied.Index) // another replica may have known more to be committed
			g.log.saveHead()
			g.host.syncer.request()
			g.host.turnSoon()
			g.rewind()
		})
	})
}
