package replica

import (
	"errors"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// A disk is measured once a second, and shows only what has been written. But a write is accepted long before it is all
// on the disk: its record and its entry of the outbox stay in memory until a checkpoint, which may bring 160 MiB at
// once. A node that judged by the measurement alone would accept writes that it has no room to save, and stop when it
// tried. So all that it has accepted counts as used.

// DiskCopies is how often a proposal's bytes come to lie on a disk: in the Raft log, in a record, and in an outbox or
// an inbox.
const DiskCopies = 3

var errNoRoom = errors.New("the disk has no room that is not promised")

// accepted is what a node had taken on at some moment.
type accepted struct {
	unsaved int64 // bytes that were waiting for a checkpoint
	logged  int64 // bytes since the node started. A proposal counts when it is made, and again in the log.
	// unapplied is the bytes of the entries that had been logged and not applied. Only a measurement has it.
	unapplied int64
	// saved is what checkpoints have saved since the node started.
	saved int64
	// compacted is what compactions have written since then. What they free shows at the next measurement.
	compacted int64
	// lastCompacted is what they wrote between the last two measurements. Only a measurement has it.
	lastCompacted int64
	// received is what snapshots and SetAsideIfRoom have written since the node started.
	received int64
	// extra and savedExtra are storage.Store.Extra.
	extra, savedExtra int64
	// extraCopies is how often the bytes that were last logged in any number have come to be extra. Only a measurement
	// has it.
	extraCopies int64
}

func (h *Host) accepted() accepted {
	now := accepted{
		unsaved: int64(h.store.Unsaved()), logged: h.proposedBytes.Load() + h.logs.AppendedBytes(),
		saved: h.store.Saved(), compacted: h.store.Engine().CompactedBytes(),
	}
	now.received = h.receivedBytes.Load()
	now.extra, now.savedExtra = h.store.Extra()
	return now
}

func (now accepted) extraCopiesSince(was accepted) int64 {
	const fewBytes, most = 16 << 10, 32
	if logged := now.logged - was.logged; logged > fewBytes {
		return min((now.extra-was.extra+logged/2)/logged, most)
	}
	return was.extraCopies
}

func (h *Host) unappliedBytes() (bytes int64) {
	for _, g := range h.sorted {
		for _, e := range g.log.recent {
			if e.GetIndex() > g.applied.Index {
				bytes += int64(storedBytes(e))
			}
		}
	}
	return bytes
}

// Room is how many more bytes of each kind a disk can take. A figure is negative once the disk is past that kind's
// limit.
type Room struct {
	// Writes stop first, and leave room for deletes, which take some before they free any.
	Writes, Deletes int64
	// Inbox is for the other region's entries. They stop last, since each that arrives lets that region free its own
	// disks.
	Inbox int64
}

// floorBytes is the room that nothing from a client may take, besides the reserve. Checkpoints, compactions, elections
// and the lease need it.
func floorBytes(total uint64) int64 { return int64(min(total/64, 64<<20)) }

// MeasuredRoom is the room that the disk had when it was measured.
func (p Pressure) MeasuredRoom() Room { return p.roomWithout(0) }

// exhausted reports whether waiting would not give deletes any room. A measurement may fall inside a compaction, which
// has then written its copies and not yet freed the originals.
func (p Pressure) exhausted() bool { return p.MeasuredRoom().Deletes < -p.accepted.lastCompacted }

func (p Pressure) roomWithout(owed int64) Room {
	if p.DiskTotal == 0 {
		return Room{math.MaxInt64, math.MaxInt64, math.MaxInt64}
	}
	free, floor := int64(p.DiskFree)-owed, floorBytes(p.DiskTotal)
	usable := free - int64(p.ReserveBytes)
	return Room{Writes: free - int64(leastFreeBytes(p.DiskTotal)), Deletes: usable - floor, Inbox: usable - floor/2}
}

// Room is what the disk will have once all that the node has accepted is on it. It errs on the low side, until the next
// measurement.
func (h *Host) Room() Room {
	p := h.pressure.Load()
	room, reserved := p.roomWithout(h.owed(p)), h.reservedRoom.Load()
	room.Writes -= reserved
	room.Deletes -= reserved
	return room
}

// ReserveRoom keeps so many bytes of the disk from clients' writes and deletes, in place of what it kept before.
func (h *Host) ReserveRoom(bytes int64) { h.reservedRoom.Store(bytes) }

// owed returns how much of the room that was measured has been taken or promised since. Safe from any goroutine.
func (h *Host) owed(p *Pressure) int64 {
	now := h.accepted()
	logged := now.logged - p.accepted.logged
	was := &p.accepted
	foreseen := was.unsaved + DiskCopies*(was.unapplied+logged)
	// A small proposal can leave much to save, such as the undo of a delete or a step of a rejoin.
	seen := logged + now.unsaved + now.saved - was.saved
	toSave := max(foreseen, seen) + now.extra - was.savedExtra
	return toSave + now.compacted - was.compacted + now.received - was.received
}

// spareForCompaction returns how many more bytes a compaction may write. It may take the floor, since nothing else can
// free a full disk, but for a little that elections need. Safe from any goroutine.
func (h *Host) spareForCompaction() int64 {
	p := h.pressure.Load()
	if p.DiskTotal == 0 {
		return math.MaxInt64
	}
	usable := int64(p.DiskFree - p.ReserveBytes)
	return usable - min(usable/4, folder.LeastRoomBytes) - h.owed(p)
}

// peerRoom is what a peer's latest heartbeat said of its disk.
type peerRoom struct {
	Room
	// counted is how much of Host.proposedBytes had been applied by then. The peer may not have had the rest.
	counted   int64
	exhausted bool
}

func (h *Host) tellRoom(heartbeat *replicapb.NodeHeartbeat) {
	room := h.Room()
	heartbeat.Room = &replicapb.Room{Writes: room.Writes, Deletes: room.Deletes, Inbox: room.Inbox}
	heartbeat.Room.Exhausted = h.pressure.Load().exhausted()
}

func (p *peer) hearRoom(heartbeat *replicapb.NodeHeartbeat) {
	told := heartbeat.Room
	p.room = peerRoom{
		Room{told.GetWrites(), told.GetDeletes(), told.GetInbox()}, p.host.proposedBytes.Load(), told.GetExhausted(),
	}
	p.room.counted -= p.host.inFlight
}

// roomLeft is the peer's room once it also has all that this node has proposed. Between two heartbeats that can be more
// than its margin.
func (p *peer) roomLeft() Room {
	owed := DiskCopies * (p.host.proposedBytes.Load() - p.room.counted)
	return Room{p.room.Writes - owed, p.room.Deletes - owed, p.room.Inbox - owed}
}

func (r Room) atMost(other Room) Room {
	return Room{min(r.Writes, other.Writes), min(r.Deletes, other.Deletes), min(r.Inbox, other.Inbox)}
}

// Space is what a group's leader may still put on the disks.
type Space struct {
	// Node has the disk that sets the limit.
	Node string
	// Full is as Pressure.DiskFull.
	Full bool
	// Exhausted says that not even deletes will find room by waiting.
	Exhausted bool
	// Measured leaves out what has been accepted since the last measurement, and Room does not.
	Measured, Room Room
	// Kept is the end of the room for writes. It is kept for small tenants, and for the other region's backlog to pass
	// through.
	Kept int64
	// Reserved is what ReserveRoom keeps on this node. It is no part of Room, nor of Measured.Writes.
	Reserved int64
}

// Short reports whether no more than what is kept is left for writes.
func (s Space) Short() bool { return s.Room.Writes < s.Kept }

// RoomLasts is several times as long as it takes for a write to show in the disk's measured room.
const RoomLasts = 8 * time.Second

// TimeToDelete returns how long deletes on a full disk must rest for some bytes, so as to use what room is left in RoomLasts.
func (s Space) TimeToDelete(bytes int) time.Duration {
	return time.Duration(float64(RoomLasts) * min(float64(bytes)/float64(max(s.Measured.Deletes, 1)), 1))
}

// shortOfRoom is Space.Short for this node's own disk.
func (h *Host) shortOfRoom() bool { return h.Room().Writes < h.KeptRoom() }

// KeptRoom is Space.Kept.
func (h *Host) KeptRoom() int64 { return int64(leastFreeBytes(h.pressure.Load().DiskTotal)) }

// Space is that of the leader's own disk, or of its roomiest follower's if that has less. A follower whose disk is full
// falls behind. The group can spare one, but not its majority.
func (g *Group) Space() Space {
	h := g.host
	pressure := h.pressure.Load()
	space := Space{Node: h.name, Full: pressure.DiskFull, Measured: pressure.MeasuredRoom(), Room: h.Room()}
	toBeMade := DiskCopies * h.toBeMade
	space.Room.Writes -= toBeMade
	space.Kept = h.KeptRoom()
	space.Reserved = h.reservedRoom.Load()
	space.Measured.Writes -= space.Reserved
	space.Exhausted = pressure.exhausted()
	var roomiest *peer
	full := true
	for _, node := range g.membership().GetVoters() {
		p := h.peers[raftID(node)]
		if node == h.name || p == nil || !p.Up() {
			continue
		}
		if isFull := p.handicaps[g.id].GetNearlyFull(); roomiest == nil || full && !isFull ||
			full == isFull && p.room.Deletes > roomiest.room.Deletes {
			roomiest, full = p, isFull
		}
	}
	if roomiest == nil {
		return space
	}
	left := roomiest.roomLeft()
	left.Writes -= toBeMade
	if full && !space.Full || full == space.Full && left.Deletes < space.Room.Deletes {
		space.Node = roomiest.Name
	}
	space.Room = space.Room.atMost(left)
	if full {
		space.Full, space.Measured = true, space.Measured.atMost(roomiest.room.Room)
		space.Exhausted = space.Exhausted || roomiest.room.exhausted
	}
	return space
}

// lacksRoomFor reports whether a follower should decline entries, and fall behind, because they would take the last of
// its disk. Its node would otherwise stop, and with it its part in the directory. Its leader sends them again until
// there is room.
//
// It declines with half as much left as the other region's entries leave, so it never holds up what Space has let in.
// If the group has no majority with room, its leader proposes only what keeps it going, such as its first entry, or a
// trim that frees the disks. The follower then takes whatever is tiny, or is new and may fit, and catches up for as
// long as it can without stopping.
func (g *Group) lacksRoomFor(m *raftpb.Message) bool {
	h := g.host
	total := h.pressure.Load().DiskTotal
	if total == 0 || g.id == DirectoryGroup {
		return false
	}
	const fewBytes = 4 << 10
	floor, bytes := floorBytes(total), storedBytes(m.Entries...)
	needs := int64(DiskCopies * bytes)
	left := h.Room().Inbox + floor/2 - needs - DiskCopies*h.steppedBytes - h.logs.Growth()
	// A write that replaces a record also saves the old document, for its undo. And these records may be as tiny as the
	// last ones.
	if undo := (1 + h.pressure.Load().accepted.extraCopies) * (int64(bytes) + h.steppedBytes); left-undo < floor/4 &&
		g.othersHaveRoom(needs+undo) {
		return true
	}
	// To decline a new entry holds back the trims behind it too. So that is done only if it cannot fit even with one
	// copy fewer.
	return bytes > fewBytes && (left+int64(bytes) < 0 || left < floor/16 && m.GetIndex() < m.GetCommit())
}

// othersHaveRoom reports whether a majority of the group can take entries that need so much room, without this replica.
// If the size were left out, two followers could each decline a large entry, and count on the other. The leader has it
// already.
func (g *Group) othersHaveRoom(needs int64) bool {
	voters, able := g.membership().GetVoters(), 0
	for _, node := range voters {
		if p := g.host.peers[raftID(node)]; p != nil && p.Up() && !p.stalled && (p.room.Inbox >= needs || p == g.leader && p.room.Inbox >= 0) {
			able++
		}
	}
	return able > len(voters)/2
}
