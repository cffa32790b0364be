package replica

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/engine"
	"tidewell.dev/homeport/internal/core/keyspace"
	"tidewell.dev/homeport/internal/core/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// Repair never destroys. A damaged replica is kept, and goes on serving whatever it can read. There are only two ways
// in which it is mended, and neither gives up anything before the replacement is durable:
//
//   - A value is fetched by its key and its checksum, from the group's other replicas and then from the other
//     region's. The store takes it only if it is byte for byte what was lost. So the source needs no trust, and no
//     leader, quorum or order is involved: three replicas that are each damaged somewhere else mend one another.
//   - Where that cannot help, because the others have overwritten the value or because the index is damaged in both
//     its copies, the replica is held (hold.go) and sent a snapshot. A value that is damaged at the sender travels as its
//     checksum, and the receiver fills it in from its own keys before it gives those up.
//
// A value that nobody has stays damaged, and is asked for again every few seconds. It costs nothing but itself.

const (
	// A request names so many values at most, and stops at so many bytes of them.
	repairValues = 512
	repairBytes  = 1 << 20
	repairWait   = 2 * time.Second
	// longestRepairPause is reached by doubling, while rounds of asking bring nothing.
	longestRepairPause = 4 * second
	// replaceAfter is how long a replica that can still apply waits for values before it takes a snapshot.
	replaceAfter = 30 * second
)

// repair is how far a replica has come with its damage.
type repair struct {
	damaged int // values, and one for the index
	// lost has the values that every replica within reach was asked for in vain, by key.
	lost map[string]engine.Checksum
	// source is a node of this region whose snapshot would get the replica further, as of the last round.
	source string

	busy       bool
	after      []byte // the last key asked for, since a round may not cover all
	at, pause  ticks  // of the next round
	stuckSince ticks
}

// repairRound asks one replica after another for some damaged values, until it has them all.
type repairRound struct {
	group   *Group
	damage  []*engine.Damage
	values  [][]byte // nil while missing
	local   []string
	remote  []machine.Peer
	replies map[string]*replicapb.RepairReply // from this region
}

// Unrepairable reports whether every replica within reach has been asked for a value in vain.
func (g *Group) Unrepairable(d *engine.Damage) bool {
	return g.repair.lost[string(d.Key)] == d.Checksum
}

// tendRepair runs once a tick.
func (g *Group) tendRepair() {
	h, r := g.host, &g.repair
	if g.erasing || g.installing {
		return
	}
	if g.spoiled && !g.rewinding {
		g.rewind()
	}
	// While there is damage, listing it costs too much for every tick.
	if r.busy || h.now < r.at && (r.damaged > repairValues || len(g.keys.Damage()) <= r.damaged) {
		return
	}
	known := g.keys.Damage()
	if len(known) > r.damaged {
		g.logger().Error("the replica is damaged; asking other replicas for what it cannot read", "damaged", len(known), "first", known[0])
		r.pause = 0
	}
	if r.damaged = len(known); len(known) == 0 && g.held == nil {
		*r = repair{}
		if g.status.Ready {
			g.former.close()
		}
		return
	}
	round := &repairRound{group: g, damage: r.next(known), replies: map[string]*replicapb.RepairReply{}}
	if needed := engine.DamagedValue(g.held); needed != nil && !slices.ContainsFunc(round.damage, sameKey(needed)) {
		round.damage = append(round.damage, needed)
	}
	round.values, round.local = make([][]byte, len(round.damage)), union(g.fellows(), g.leavers())
	if h.config.RemoteReplicas != nil && g.id != DirectoryGroup {
		round.remote = h.config.RemoteReplicas(uint32(g.id))
	}
	r.busy = true
	round.ask()
}

func wanted(d *engine.Damage) *replicapb.Wanted {
	return &replicapb.Wanted{Key: d.Key, Size: d.Checksum.Size, Crc: d.Checksum.CRC}
}

func checksumOf(w *replicapb.Wanted) engine.Checksum {
	return engine.Checksum{Size: w.Size, CRC: w.Crc}
}

func sameKey(as *engine.Damage) func(*engine.Damage) bool {
	return func(d *engine.Damage) bool { return bytes.Equal(d.Key, as.Key) }
}

// fellows lists the other nodes of this region that may have a replica of the group.
func (g *Group) fellows() []string {
	roster, _ := g.committedRoster()
	nodes := union(union(g.placement, roster.GetVoters()), roster.GetLearners())
	return without(union(nodes, union(g.roster().GetVoters(), g.roster().GetLearners())), g.host.name)
}

// leavers lists the other nodes that have reported on the group and are up. One that the group has left keeps its
// replica for as long as its leader has damage.
func (g *Group) leavers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.reports)), func(node string) bool { return !g.host.Up(node) || g.reports[node].Nonce == 0 })
}

// next returns what one round should ask for, and takes the damage in turn so that what is lost starves nothing.
func (r *repair) next(known []*engine.Damage) (some []*engine.Damage) {
	first := slices.IndexFunc(known, func(d *engine.Damage) bool { return bytes.Compare(d.Key, r.after) > 0 })
	size := 0
	for i := 0; i < min(len(known), repairValues) && size < repairBytes; i++ {
		d := known[(max(first, 0)+i)%len(known)]
		some, size, r.after = append(some, d), size+int(d.Checksum.Size), d.Key
	}
	return some
}

func (round *repairRound) ask() {
	h, request := round.group.host, &replicapb.RepairRequest{Group: uint32(round.group.id)}
	var missing []int
	for i, d := range round.damage {
		if d.Key != nil && round.values[i] == nil {
			missing = append(missing, i)
			request.Values = append(request.Values, wanted(d))
		}
	}
	var to machine.Peer
	var node string
	switch round.local = slices.DeleteFunc(round.local, func(node string) bool { return !h.want(node).up() }); {
	case len(round.local) > 0: // each is asked, if only whether its snapshot would help
		node, round.local = round.local[0], round.local[1:]
		to = h.peer(node).address
	case len(round.remote) > 0 && len(missing) > 0:
		to, round.remote = round.remote[0], round.remote[1:]
	default:
		round.save()
		return
	}
	h.repairs.Ask(to, request, h.m.Now().Add(repairWait), func(reply *replicapb.RepairReply) {
		if h.closed {
			return
		}
		if reply != nil && node != "" {
			round.replies[node] = reply
		}
		for i, value := range reply.GetValues()[:min(len(reply.GetValues()), len(missing))] {
			if len(value) > 0 {
				round.values[missing[i]] = value
			}
		}
		round.ask()
	})
}

func (round *repairRound) save() {
	g := round.group
	var left []*engine.Damage
	g.host.offLoop(func() error {
		defer func() { left = g.keys.Damage() }()
		return g.keys.Repair(round.damage, round.values)
	}, func(err error) {
		switch g.repair.busy = false; {
		case err != nil && !noRoom(err) && !isDamage(err):
			g.host.must(err, "repairing a replica")
		case !g.erasing && !g.installing:
			round.finish(left)
		}
	})
}

// finish decides what follows a round, given the damage that is left.
func (round *repairRound) finish(left []*engine.Damage) {
	g := round.group
	h, r := g.host, &g.repair
	lost, repaired := map[string]engine.Checksum{}, len(round.damage)
	for _, d := range left {
		i := slices.IndexFunc(round.damage, sameKey(d))
		if i >= 0 {
			repaired--
		}
		if i >= 0 && round.values[i] == nil && len(round.replies) > 0 || g.Unrepairable(d) {
			lost[string(d.Key)] = d.Checksum
		}
	}
	r.lost, r.damaged, r.pause = lost, len(left), min(2*r.pause+1, longestRepairPause)
	if repaired > 0 {
		g.logger().Info("repaired damage", "repaired", repaired, "left", len(left))
		h.repaired += uint64(repaired)
		r.pause, r.stuckSince = 0, 0
	} else if r.stuckSince == 0 {
		r.stuckSince = h.now
	}
	r.at, r.source = h.now+r.pause, ""
	if g.resume(left) || g.spoiled || len(left) == 0 && g.held == nil {
		return
	}
	if r.source = round.chooseSource(g.stateless || left[0].Key == nil); r.source != "" && g.held == nil {
		g.hold(left[0])
	} else if r.pause == longestRepairPause && g.unsealed() > 0 && !h.saving {
		h.save(g) // the value may have been overwritten since the last checkpoint
	}
}

// chooseSource returns a node whose snapshot the replica should take, or "".
//
// A replica that is held has nothing to lose, and takes any that is further on. Each such snapshot moves it forward, so
// three that are held on the same value come to rest. One that still serves stops only if all the others can stand in.
func (round *repairRound) chooseSource(indexDamaged bool) (source string) {
	g := round.group
	due := indexDamaged || g.repair.stuckSince != 0 && g.host.now-g.repair.stuckSince > replaceAfter
	for _, node := range g.fellows() {
		switch reply := round.replies[node]; {
		case g.held == nil && (!due || !reply.GetReady()):
			return ""
		case reply == nil || reply.IndexDamaged:
		case g.held != nil && reply.AppliedIndex > g.applied.Index, reply.Ready && (indexDamaged || !reply.Damaged):
			if reply.AppliedIndex >= round.replies[source].GetAppliedIndex() {
				source = node
			}
		}
	}
	return source
}

// answerRepair runs whatever state the replica is in, since the checksums vouch for all that it sends.
func (h *Host) answerRepair(_ machine.Sender, request *replicapb.RepairRequest, answer func(*replicapb.RepairReply)) {
	g := h.groups[GroupID(request.Group)]
	if g == nil || h.closed {
		answer(&replicapb.RepairReply{})
		return
	}
	reply := &replicapb.RepairReply{AppliedIndex: g.applied.Index, Ready: g.status.Ready, IndexDamaged: g.stateless}
	h.offLoop(func() error {
		for _, w := range request.Values {
			reply.Values = append(reply.Values, g.recall(w.Key, checksumOf(w)))
		}
		known := g.keys.Damage()
		reply.Damaged, reply.IndexDamaged = len(known) > 0, reply.IndexDamaged || len(known) > 0 && known[0].Key == nil
		return nil
	}, func(error) { answer(reply) })
}

// recall returns a value with this checksum that some replica keeps under a key, or nil. It blocks.
func (g *Group) recall(key []byte, sum engine.Checksum) []byte {
	for value := range g.keys.Versions(key) {
		if engine.ChecksumOf(value) == sum {
			return value
		}
	}
	value := g.recallFrom(g.keys, key, sum)
	g.former.read(func(keys keyspace.Reader) {
		if value == nil {
			value = g.recallFrom(keys, key, sum)
		}
	})
	return value
}

func (g *Group) recallFrom(keys keyspace.Reader, key []byte, sum engine.Checksum) []byte {
	if value, _ := keys.Get(key); engine.ChecksumOf(value) == sum { // what cannot be read is not had
		return value
	}
	if elsewhere := g.host.config.Recall; elsewhere != nil && g.id != DirectoryGroup {
		for value := range elsewhere(g.id, keys, key, int(sum.Size)) {
			if engine.ChecksumOf(value) == sum {
				return value
			}
		}
	}
	return nil
}

// Repaired counts the damaged values and indexes that this process has got rid of without a snapshot.
func (h *Host) Repaired() uint64 { return h.repaired }
