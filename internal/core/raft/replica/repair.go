package replica

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
)

// Repair never destroys. A damaged replica is kept, and goes on serving whatever it can read. There are only two ways
// in which it is mended, and neither gives up anything before the replacement is durable:
//
//   - A value is fetched by its key and its checksum, from the group's other replicas and then from the other
//     region's. The store takes it only if it is byte for byte what was lost. So the source needs no trust, and no
//     leader, quorum or order is involved: three replicas that are each damaged somewhere else mend one another.
//     If no store has the value, it is put together from its remains (remains.go) and from the logs (rebuild.go).
//   - Where that cannot help, because the others have overwritten the value or because the index is damaged in both its
//     replicas, the replica is held (hold.go) and sent a snapshot. A value that is damaged at the sender travels as its
//     checksum, and the receiver fills it in from its own keys before it gives those up.
//
// A value that nobody has stays damaged, and is asked for again every few seconds. It costs nothing but itself: a write
// that needs it is refused, or if it is in the log already, made void (void.go). Replicas whose indexes are all damaged
// merge their checkpoints (merge.go). A group in which no replica can go on at all is put together from what each can
// read, and re-seeded by the other region (reassemble.go).

const (
	// A request names so many values at most, and stops at so many bytes of them.
	repairValues = 512
	repairBytes  = 1 << 20
	repairWait   = 2 * time.Second
	// seekWait is how long a replica of this region may take to search its log, when its silence would hold up a
	// re-seed.
	seekWait = time.Minute
	// longestRepairPause is reached by doubling, while rounds of asking bring nothing.
	longestRepairPause = 4 * second
	// longestSearchPause is reached in the same way, between searches of the logs.
	longestSearchPause = 60 * second
	// replaceAfter is how long a replica that can still apply waits for values before it takes a snapshot.
	replaceAfter = 30 * second
	// writeOffAfter is how long a lost value is waited for before a write may replace it unseen, unless it fails its
	// checksum on every replica in the region. A disk that refuses reads, or a node that is down, may be back by then.
	writeOffAfter = 60 * second
)

// repair is how far a replica has come with its damage.
type repair struct {
	damaged      int // values, and one for the index
	indexDamaged bool
	// lost has the values that every replica within reach was asked for in vain, by key.
	lost map[string]lostValue
	// source is a node of this region whose snapshot would get the replica further, as of the last round.
	source string

	busy       bool
	after      []byte // the last key asked for, since a round may not cover all
	at, pause  ticks  // of the next round
	stuckSince ticks
	searchAt   ticks // when the logs are next searched for values that are known to be lost

	tried        map[string]ticks // see mayTry
	futileMerges int              // see noteFutile
	stuckWith    [][]byte         // see StuckWith
	// mergeAt is the earliest time for a merge.
	mergeAt ticks
}

// repairRound asks one replica after another for some damaged values, until it has them all.
type repairRound struct {
	group        *Group
	damage       []*engine.Damage
	values       [][]byte   // nil while missing
	remains      [][][]byte // see remains.go
	localRemains []int      // how many of those came from this region
	voidAt       position
	local        []string
	remote       []machine.Peer
	replies      map[string]*replicapb.RepairReply // from this region
	saved        *replicapb.Applied                // this replica's last checkpoint, if it is in trouble and can read which that is
	savesEnded   uint64                            // before that was read
	// searching says that no store had some values, and the replicas are being asked again, to search their logs.
	searching bool
	// searched has the nodes of this region that have answered that.
	searched []string
	// sought ends a round for values that the store is not to take. See Seek.
	sought func()
}

// repairer mends a replica's damaged keys from other replicas and from the logs.
type repairer struct {
	*Group

	repair        repair
	lostValues    atomic.Pointer[map[string]lostValue] // repair.lost, for readers
	troubledSince ticks
	merge         *merge
	reassembly    *reassembly
	holes         *Holes // as of the last Load
	// loadedStandIns says that the keys may have last copies (lastcopies.go).
	loadedStandIns bool
	// cameWrittenOff has what the last snapshot's sender had written off. It is asked for once, and not waited for again.
	cameWrittenOff []*engine.Damage
}

// tendRepair runs once a tick.
func (rr *repairer) tendRepair() {
	h, r := rr.host, &rr.repair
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
	// While there is damage, listing it costs too much for every tick.
	if r.busy || h.now < r.at && (r.damaged > repairValues || rr.eraser.abandoned() || rr.keys.DamageCount() <= r.damaged) {
		return
	}
	var known []*engine.Damage
	if !rr.eraser.abandoned() {
		known = rr.keys.Damage()
	}
	if len(known) > r.damaged {
		rr.logger().Error("the replica is damaged; asking other replicas for what it cannot read", "damaged",
			len(known), "first", known[0])
		r.pause = 0
	}
	r.damaged = len(known)
	if len(known) == 0 && rr.holder.held == nil {
		*r = repair{}
		rr.lostValues.Store(nil)
		rr.savedKeys().SetLost(0)
		if rr.status.Ready {
			rr.log.scraps = nil
		}
		return
	}
	damage := r.next(known)
	if needed := engine.DamagedValue(rr.holder.held); needed != nil && !slices.ContainsFunc(damage, sameKey(needed)) {
		damage = append(damage, needed)
	}
	round := rr.newRound(damage)
	round.voidAt, r.busy = rr.holder.nextEntry(), true
	round.askAll()
}

func (rr *repairer) newRound(damage []*engine.Damage) *repairRound {
	return &repairRound{
		group: rr.Group, damage: damage, replies: map[string]*replicapb.RepairReply{},
		values: make([][]byte, len(damage)), remains: make([][][]byte, len(damage)), localRemains: make([]int, len(damage)),
	}
}

// Seek looks for values by key and checksum, in this replica and then wherever a repair would, and stores nothing. It
// is for a state machine that is about to delete its keys, and must first take from them what the replacement lacks.
//
// The values that are not found are nil. The search is conclusive unless a replica of this region may still have one of
// those. Replicas are alike, so one that has met no damage speaks for all. Otherwise each must have searched its store
// and its log, and no disk may have refused a read.
func (g *Group) Seek(values []*engine.Damage, done func(found [][]byte, conclusive bool)) {
	rr := &g.repairer
	unreadable := false
	damaged := false
	round := rr.newRound(values)
	inDoubt := func(node string) bool {
		return round.replies[node] == nil || round.replies[node].Unreadable || !slices.Contains(round.searched, node)
	}
	round.sought = func() {
		missing, _ := round.missing()
		done(round.values, len(missing) == 0 || !unreadable && (!damaged && len(g.keys.Damage()) == 0 || !slices.ContainsFunc(rr.fellows(), inDoubt)))
	}
	g.host.offLoop(func() error {
		damaged = len(g.keys.Damage()) > 0 // A repair may end during the search, with a value that the search has missed.
		defer func() { damaged = damaged || len(g.keys.Damage()) > 0 }()
		for i, d := range values {
			round.values[i] = rr.recall(d.Key, d.Checksum)
			unreadable = unreadable || round.values[i] == nil && rr.unreadable(d.Key, d.Checksum)
		}
		return nil
	}, func(error) { round.askAll() })
}

func (round *repairRound) askAll() {
	g := round.group
	round.local, round.remote = union(g.repairer.fellows(), g.repairer.leavers()), nil
	if remote := g.host.config.RemoteReplicas; remote != nil && g.id != DirectoryGroup {
		round.remote = remote(uint32(g.id))
	}
	round.ask()
}

func wanted(d *engine.Damage) *replicapb.Wanted {
	return &replicapb.Wanted{
		Key: d.Key, Size: d.Checksum.Size, Crc: d.Checksum.CRC, Remains: d.Remains, ContentBytes: d.ContentBytes,
	}
}

func damageOf(w *replicapb.Wanted) *engine.Damage {
	return &engine.Damage{Key: w.Key, Checksum: checksumOf(w), Remains: w.Remains, ContentBytes: w.ContentBytes}
}

func checksumOf(w *replicapb.Wanted) engine.Checksum {
	return engine.Checksum{Size: w.Size, CRC: w.Crc}
}

func sameKey(as *engine.Damage) func(*engine.Damage) bool {
	return func(d *engine.Damage) bool { return bytes.Equal(d.Key, as.Key) }
}

func sameValue(as *engine.Damage) func(*engine.Damage) bool {
	return func(d *engine.Damage) bool { return bytes.Equal(d.Key, as.Key) && d.Checksum == as.Checksum }
}

// fellows lists the other nodes of this region that may have a replica of the group.
func (rr *repairer) fellows() []string {
	membership, _ := rr.memberKeeper.committedMembership()
	nodes := union(union(rr.placement, membership.GetVoters()), membership.GetLearners())
	return without(union(nodes, union(rr.membership().GetVoters(), rr.membership().GetLearners())), rr.host.name)
}

// leavers lists the other nodes that have reported on the group and are up. One that the group has left keeps its
// replica for as long as its leader has damage.
func (rr *repairer) leavers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(rr.verifier.reports)), func(node string) bool {
		return !rr.host.Up(node) || rr.verifier.reports[node].Nonce == 0
	})
}

// next returns what one round should ask for, and takes the damage in turn so that what is lost starves nothing.
func (r *repair) next(known []*engine.Damage) (some []*engine.Damage) {
	first := slices.IndexFunc(known, func(d *engine.Damage) bool { return bytes.Compare(d.Key, r.after) > 0 })
	size := 0
	for i := 0; i < min(len(known), repairValues) && size < repairBytes; i++ {
		d := known[(max(first, 0)+i)%len(known)]
		some = append(some, d)
		size = size + int(d.Checksum.Size)
		r.after = d.Key
	}
	return some
}

// missing returns the places of the values that the round has yet to find, and their damage with its latest remains.
func (round *repairRound) missing() (places []int, damage []*engine.Damage) {
	for i, d := range round.damage {
		if d.Key != nil && round.values[i] == nil {
			d = &engine.Damage{Key: d.Key, Checksum: d.Checksum}
			if remains := round.remains[i]; round.searching && len(remains) > 0 {
				d.Remains = remains[len(remains)-1]
			}
			places, damage = append(places, i), append(damage, d)
		}
	}
	return places, damage
}

func (round *repairRound) ask() {
	h, request := round.group.host, &replicapb.RepairRequest{Group: uint32(round.group.id), Search: round.searching}
	missing, damage := round.missing()
	for _, d := range damage {
		request.Values = append(request.Values, wanted(d))
	}
	var to machine.Peer
	var node string
	switch round.local = slices.DeleteFunc(round.local, func(node string) bool { return !h.want(node).Up() }); {
	case len(round.local) > 0 && (len(missing) > 0 || !round.searching):
		// each is asked, if only whether its snapshot would help
		node, round.local = round.local[0], round.local[1:]
		to = h.peer(node).Address()
	case len(round.remote) > 0 && len(missing) > 0:
		to, round.remote = round.remote[0], round.remote[1:]
	case len(missing) > 0 && !round.searching:
		round.search()
		return
	default:
		round.save()
		return
	}
	if at := round.voidAt; node != "" && at != (position{}) && !round.searching {
		request.Voidable = round.group.holder.voidable().encode()
		request.VoidTerm = at.term
		request.VoidIndex = at.index
	}
	h.repairs.AskUntil(to, request, round.answerBy(node), func(reply *replicapb.RepairReply) {
		if h.closed {
			return
		}
		if reply != nil && node != "" && !round.searching {
			round.replies[node] = reply
		} else if reply != nil && node != "" {
			round.searched = append(round.searched, node)
		}
		for i, value := range reply.GetValues()[:min(len(reply.GetValues()), len(missing))] {
			if at, sum := missing[i], round.damage[missing[i]].Checksum; engine.ChecksumOf(value) == sum {
				round.values[at] = value
			} else if len(value) == int(sum.Size) && !blank(value) {
				round.remains[at] = append(round.remains[at], value)
				if node != "" {
					round.localRemains[at]++
				}
			}
		}
		round.ask()
	})
}

// answerBy returns the deadline of a question to a node of this region, or to one of the other if that is "".
func (round *repairRound) answerBy(node string) call.Until {
	h := round.group.host
	asked, patient := h.m.Now(), node != "" && round.searching && round.sought != nil
	return func() machine.Instant {
		if patient && h.Up(node) {
			return asked.Add(seekWait)
		}
		return asked.Add(repairWait)
	}
}

// search combines the remains of the values that no store has. It then has this replica and all others search their
// logs.
func (round *repairRound) search() {
	g, r := round.group, &round.group.repairer.repair
	_, damage := round.missing()
	isNew := func(d *engine.Damage) bool { return r.lost[string(d.Key)].Damage == nil }
	var rebuild func([]*engine.Damage) [][]byte
	if now := g.host.now; round.sought != nil {
		rebuild = g.repairer.rebuilder()
	} else if now >= r.searchAt || slices.ContainsFunc(damage, isNew) {
		rebuild, r.searchAt = g.repairer.rebuilder(), now+min((now-cmp.Or(r.stuckSince, now))/2, longestSearchPause)
	}
	round.searching = true
	g.host.offLoop(func() error {
		missing, _ := round.missing()
		for _, i := range missing {
			d := round.damage[i]
			if own := g.repairer.remains(d.Key, d.Checksum); own != nil {
				round.remains[i] = append(round.remains[i], own)
			}
			round.values[i] = combine(round.remains[i], hasChecksum(d.Checksum))
		}
		if missing, damage := round.missing(); rebuild != nil {
			for i, value := range rebuild(damage) {
				round.values[missing[i]] = value
			}
		}
		return nil
	}, func(error) {
		if rebuild != nil {
			round.askAll()
		} else {
			round.save()
		}
	})
}

func (round *repairRound) save() {
	if round.sought != nil {
		round.sought()
		return
	}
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
		return g.keys.Repair(round.damage, round.values)
	}, func(err error) {
		switch g.repairer.repair.busy = false; {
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
	h, r := g.host, &g.repairer.repair
	lost, repaired := map[string]lostValue{}, len(round.damage)
	placeFromOne := map[string]int{}
	for i, d := range slices.Backward(round.damage) {
		placeFromOne[string(d.Key)] = i + 1
	}
	for _, d := range left {
		i := placeFromOne[string(d.Key)] - 1
		if i >= 0 {
			repaired--
		}
		was, known := r.lost[string(d.Key)]
		known = known && was.Checksum == d.Checksum
		if !known {
			was = lostValue{Damage: d, writtenOffAt: h.now + writeOffAfter}
		}
		if i >= 0 {
			was.start = agreedStart(round.remains[i])
		}
		if i >= 0 && round.localRemains[i] >= len(g.repairer.fellows()) && errors.Is(d, engine.ErrChecksum) {
			was.writtenOffAt = 0
		}
		if i >= 0 && slices.ContainsFunc(g.repairer.cameWrittenOff, sameValue(d)) {
			was.writtenOffAt = 0
		}
		if known || i >= 0 && round.values[i] == nil && len(round.replies) > 0 {
			lost[string(d.Key)] = was
		}
	}
	for _, d := range round.damage {
		g.repairer.cameWrittenOff = slices.DeleteFunc(g.repairer.cameWrittenOff, sameKey(d))
	}
	r.pause = min(2*r.pause+1, longestRepairPause)
	if len(r.lost) < len(lost) && len(lost) < len(left) {
		r.pause = 0 // some values have yet to be asked for
	}
	r.lost, r.damaged = lost, len(left)
	g.repairer.lostValues.Store(&lost)
	g.repairer.savedKeys().SetLost(len(lost))
	r.indexDamaged = len(left) > 0 && left[0].Key == nil
	if repaired > 0 {
		g.logger().Info("repaired damage", "repaired", repaired, "left", len(left))
		h.repaired += uint64(repaired)
		r.pause = 0
		r.stuckSince = 0
		r.stuckWith = nil
		g.repairer.troubledSince = 0
	} else if r.stuckSince == 0 {
		r.stuckSince = h.now
	}
	r.at, r.source = h.now+r.pause, ""
	if g.holder.resume(left) || g.holder.spoiled || len(left) == 0 && g.holder.held == nil {
		return
	}
	round.proposeVoid()
	round.noteStuck()
	r.source = round.chooseSource(g.holder.stateless || r.indexDamaged)
	if r.source != "" && g.holder.held == nil {
		g.holder.hold(left[0])
	} else if r.source == "" && g.eraser.hasWholeLog() {
		g.eraser.startOver()
	} else if r.source == "" && round.mergeOrAdvance() {
		return
	} else if r.source == "" && round.allStuck() {
		round.reassemble(left)
	} else if r.pause == longestRepairPause && g.checkpointer.unsealed() > 0 && h.saves == 0 {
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
	due := indexDamaged || g.repairer.repair.stuckSince != 0 && g.host.now-g.repairer.repair.stuckSince > replaceAfter
	for _, node := range g.repairer.fellows() {
		switch reply := round.replies[node]; {
		case g.holder.held == nil && (!due || !reply.GetReady()):
			return ""
		case reply == nil || reply.IndexDamaged:
		case g.holder.held != nil && reply.AppliedIndex >= max(g.applied.Index+1, g.holder.failedOn.index),
			reply.Ready && g.holder.failedOn.index == 0 && (indexDamaged || !reply.Damaged):
			if reply.AppliedIndex >= round.replies[source].GetAppliedIndex() {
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
