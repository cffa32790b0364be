package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
)

// Repair never destroys. A damaged replica is kept, and goes on serving whatever it can read. There are only two ways
// in which it is mended, and neither gives up anything before the replacement is durable:
//
//   - Package repair fetches each value from other replicas, and the store takes it only if it is byte for byte what
//     was lost. repair_sources.go is all that the package sees of a replica.
//   - Where that cannot help, because the others have overwritten the value or because the index is damaged in both its
//     replicas, the replica is held (hold.go) and sent a snapshot. A value that is damaged at the sender travels as its
//     checksum, and the receiver fills it in from its own keys before it gives those up.
//
// A value that nobody has stays damaged, and is asked for again every few seconds. It costs nothing but itself: a write
// that needs it is refused, or if it is in the log already, made void (void.go). Replicas whose indexes are all damaged
// merge their checkpoints (merge.go). A group in which no replica can go on at all is put together from what each can
// read, and re-seeded by the other region (reassemble.go).

// replaceAfter is how long a replica that can still apply waits for values before it takes a snapshot.
const replaceAfter = 30 * second

// remedy is what a replica has tried, and means to try, for damage that no round mends.
type remedy struct {
	// source is a node of this region whose snapshot would get the replica further, as of the last round.
	source string

	tried        map[string]ticks // see mayTry
	futileMerges int              // see noteFutile
	stuckWith    [][]byte         // see StuckWith
	// mergeAt is the earliest time for a merge.
	mergeAt ticks
}

// repairRound is a round for a replica's own damage, with what the replica needs to choose a remedy after it.
type repairRound struct {
	*repair.Round
	group      *Group
	voidAt     position           // see void.go
	saved      *replicapb.Applied // this replica's last checkpoint, if it is in trouble and can read which that is
	savesEnded uint64             // before that was read
}

// repairer runs a replica's rounds of repair, and chooses a remedy if they fail.
type repairer struct {
	*Group

	store    repair.Store
	progress repair.Progress
	losses   repair.Losses
	remedy   remedy

	troubledSince ticks
	merge         *merge
	reassembly    *reassembly
	holes         *repair.Holes // as of the last Load
	// loadedStandIns says that the keys may have last copies (lastcopies.go).
	loadedStandIns bool
}

// tendRepair runs once a tick.
func (rr *repairer) tendRepair() {
	p := &rr.progress
	if rr.eraser.erasing || rr.snapshotter.installing {
		return
	}
	rr.noteTrouble()
	if rr.holder.spoiled && !rr.holder.rewinding {
		rr.holder.rewind()
	}
	if rr.holder.excused() {
		rr.holder.resume(nil)
	}
	if !p.Due(rr.host.now, rr.damageCount) {
		return
	}
	var known []*engine.Damage
	if !rr.eraser.abandoned() {
		known = rr.keys.Damage()
	}
	if p.Count(known) {
		rr.logger().Error("the replica is damaged; asking other replicas for what it cannot read", "damaged",
			len(known), "first", known[0])
	}
	if len(known) == 0 && rr.holder.held == nil {
		rr.progress, rr.remedy = repair.Progress{}, remedy{}
		rr.losses.Clear()
		rr.savedKeys().SetLost(0)
		if rr.status.Ready {
			rr.log.scraps = nil
		}
		return
	}
	damage := p.Next(known)
	if needed := engine.DamagedValue(rr.holder.held); needed != nil && !slices.ContainsFunc(damage, repair.SameKey(needed)) {
		damage = append(damage, needed)
	}
	round := &repairRound{
		Round: repair.NewRound(repairSources{rr}, &rr.store, damage), group: rr.Group, voidAt: rr.holder.nextEntry(),
	}
	round.Annotate = round.askForPromise
	p.Busy = true
	round.Start(func(missing []*engine.Damage) bool { return p.TakeSearch(missing, &rr.losses, rr.host.now) }, round.save)
}

// damageCount leaves out that of abandoned keys, which are not worth mending.
func (rr *repairer) damageCount() int {
	if rr.eraser.abandoned() {
		return 0
	}
	return rr.keys.DamageCount()
}

// Seek is repair.Seek: it looks for values by key and checksum, and stores nothing. It is for a state machine that is
// about to delete its keys, and must first take from them what the replacement lacks.
func (g *Group) Seek(values []*engine.Damage, done func(found [][]byte, conclusive bool)) {
	repair.Seek(repairSources{&g.repairer}, &g.repairer.store, values, g.repairer.fellows, done)
}

// save stores the values that the round has found.
func (round *repairRound) save() {
	g := round.group
	var left []*engine.Damage
	troubled := g.repairer.troubledSince != 0 || g.holder.unread()
	stateless := g.holder.stateless
	round.savesEnded = g.checkpointer.savesEnded
	g.host.offLoop(func() error {
		if stateless { // It repairs nothing, so a read that was refused once would keep it from ever counting as stuck.
			g.keys.RecheckRefused()
		}
		defer func() {
			if troubled {
				round.saved = savedIn(g.id, g.repairer.savedKeys()) // the disk may have recovered
			}
			left = g.keys.Damage()
		}()
		return g.keys.Repair(round.Damage, round.Values)
	}, func(err error) {
		g.repairer.progress.Busy = false
		switch {
		case err != nil && !vfs.NoRoom(err) && !isDamage(err):
			g.host.must(err, "repairing a replica")
		case g.eraser.erasing || g.snapshotter.installing:
		case round.saved != nil && g.holder.unread() && !g.holder.spoiled:
			g.holder.reopen(round.saved)
		case g.eraser.abandoned():
			round.finish(nil)
		default:
			round.finish(left)
		}
	})
}

// finish decides what follows a round, given the damage that is left.
func (round *repairRound) finish(left []*engine.Damage) {
	g := round.group
	h, rr := g.host, &g.repairer
	p, r := &rr.progress, &rr.remedy
	repaired := p.Finish(round.Round, left, &rr.losses, len(rr.fellows()), h.now)
	rr.savedKeys().SetLost(len(rr.losses.ByKey()))
	if repaired > 0 {
		g.logger().Info("repaired damage", "repaired", repaired, "left", len(left))
		h.repaired += uint64(repaired)
		r.stuckWith, rr.troubledSince = nil, 0
	}
	r.source = ""
	if g.holder.resume(left) || g.holder.spoiled || len(left) == 0 && g.holder.held == nil {
		return
	}
	round.proposeVoid()
	round.noteStuck()
	r.source = round.chooseSource(g.holder.stateless || p.IndexDamaged)
	if r.source != "" && g.holder.held == nil {
		g.holder.hold(left[0])
	} else if r.source == "" && g.eraser.hasWholeLog() {
		g.eraser.startOver()
	} else if r.source == "" && round.mergeOrAdvance() {
		return
	} else if r.source == "" && round.allStuck() {
		round.reassemble(left)
	} else if p.AtSlowest() && g.checkpointer.unsealed() > 0 && h.saves == 0 {
		h.save(g) // the value may have been overwritten since the last checkpoint
	}
}

// chooseSource returns a node whose snapshot the replica should take, or "".
//
// A replica that is held has nothing to lose, and takes any that would get it past where it is held. Each such snapshot
// moves it forward, so three that are held on the same value come to rest. One that still serves stops only if all the
// others can stand in.
func (round *repairRound) chooseSource(indexDamaged bool) (source string) {
	g := round.group
	due := indexDamaged || g.repairer.progress.FruitlessFor(g.host.now) > replaceAfter
	for _, node := range g.repairer.fellows() {
		switch reply := round.Replies[node]; {
		case g.holder.held == nil && (!due || !reply.GetReady()):
			return ""
		case reply == nil || reply.IndexDamaged:
		case g.holder.held != nil && reply.AppliedIndex >= max(g.applied.Index+1, g.holder.failedOn.index),
			reply.Ready && g.holder.failedOn.index == 0 && (indexDamaged || !reply.Damaged):
			if reply.AppliedIndex >= round.Replies[source].GetAppliedIndex() {
				source = node
			}
		}
	}
	return source
}

// Repaired is Host.Repaired.
func (g *Group) Repaired() uint64 { return g.host.repaired }

// Repaired counts the damaged values that this process has got rid of without a snapshot.
func (h *Host) Repaired() uint64 { return h.repaired }
