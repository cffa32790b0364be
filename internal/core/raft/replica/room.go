package replica

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// A disk is measured once a second, and shows only what has been written. But a write is accepted long before it is all on
// the disk: its record and its entry of the outbox stay in memory until a checkpoint, which may bring 160 MiB at once.
// A node that judged by the measurement alone would accept writes that it has no room to save, and stop when it tried.
// So all that it has accepted counts as used.

// DiskCopies is how often a proposal's bytes come to lie on a disk: in the Raft log, in a record, and in an outbox or an inbox.
const DiskCopies = 3

// accepted is what a node had taken on at some moment.
type accepted struct {
	unsaved int64 // bytes that were waiting for a checkpoint
	logged  int64 // bytes since the node started. A proposal counts when it is made, and again in the log.
}

func (h *Host) accepted() accepted {
	return accepted{unsaved: int64(h.store.Unsaved()), logged: h.proposedBytes + h.logs.appended}
}

// Room is how many more bytes of each kind a disk can take. A figure is negative once the disk is past that kind's limit.
type Room struct {
	// Writes stop first, and leave room for deletes, which take some before they free any.
	Writes, Deletes int64
	// Inbox is for the other region's entries. They stop last, since each that arrives lets that region free its own disks.
	Inbox int64
}

// floorBytes is the room that nothing from a client may take, besides the reserve. Checkpoints, compactions, elections and the
// lease need it.
func floorBytes(total uint64) int64 { return int64(min(total/64, 64<<20)) }

// MeasuredRoom is the room that the disk had when it was measured.
func (p Pressure) MeasuredRoom() Room { return p.roomWithout(0) }

func (p Pressure) roomWithout(owed int64) Room {
	if p.DiskTotal == 0 {
		return Room{math.MaxInt64, math.MaxInt64, math.MaxInt64}
	}
	free, floor := int64(p.DiskFree)-owed, floorBytes(p.DiskTotal)
	usable := free - int64(p.ReserveBytes)
	return Room{Writes: free - int64(leastFreeBytes(p.DiskTotal)), Deletes: usable - floor, Inbox: usable - floor/2}
}

// Room is what the disk will have once all that the node has accepted is on it. It errs on the low side, until the next measurement.
func (h *Host) Room() Room {
	p, now := h.pressure.Load(), h.accepted()
	logged := now.logged - p.accepted.logged
	// A small proposal can leave much to save, such as the undo of a delete.
	return p.roomWithout(max(p.accepted.unsaved+DiskCopies*logged, now.unsaved+logged))
}

// Space is what a group's leader may still put on the disks.
type Space struct {
	// Node has the disk that sets the limit.
	Node string
	// Full is as Pressure.DiskFull.
	Full bool
	// Measured leaves out what has been accepted since the last measurement, and Room does not.
	Measured, Room Room
}

// Space is that of the leader's own disk, or of its roomiest follower's if that has less. A follower whose disk is full
// falls behind. The group can spare one, but not its majority.
func (g *Group) Space() Space {
	h := g.host
	pressure := h.pressure.Load()
	space := Space{Node: h.name, Full: pressure.DiskFull, Measured: pressure.MeasuredRoom(), Room: h.Room()}
	var roomiest *peer
	for _, node := range g.membership().GetVoters() {
		switch p := h.peers[raftID(node)]; {
		case node == h.name || p == nil || !p.up():
		case !p.handicaps[g.id].GetNearlyFull():
			return space
		case roomiest == nil || p.handicaps[g.id].RoomForDeletes > roomiest.handicaps[g.id].RoomForDeletes:
			roomiest = p
		}
	}
	if roomiest == nil {
		return space
	}
	declared := roomiest.handicaps[g.id]
	if !space.Full || declared.RoomForDeletes < space.Room.Deletes {
		space.Node = roomiest.name
	}
	lessen := func(r Room) Room {
		return Room{Writes: min(r.Writes, 0), Deletes: min(r.Deletes, declared.RoomForDeletes), Inbox: min(r.Inbox, declared.RoomForInbox)}
	}
	return Space{Node: space.Node, Full: true, Measured: lessen(space.Measured), Room: lessen(space.Room)}
}

// SharedRoom returns how many more bytes of writes the leader and its roomiest follower were both measured to have room for.
// Once that is gone, every tenant's puts are refused. It also returns how much of the end of that room is kept for small tenants.
func (g *Group) SharedRoom() (room, kept int64) {
	h := g.host
	pressure, followers := h.pressure.Load(), int64(math.MinInt64)
	for _, node := range g.membership().GetVoters() {
		if p := h.peers[raftID(node)]; p != nil && p.up() {
			followers = max(followers, p.room)
		}
	}
	if room = pressure.MeasuredRoom().Writes; followers != math.MinInt64 {
		room = min(room, followers)
	}
	return room, int64(leastFreeBytes(pressure.DiskTotal))
}

// lacksRoomFor reports whether a follower should decline entries, and fall behind, because they would take the last of its disk.
// Its node would otherwise stop, and with it its part in the directory. Its leader sends them again until there is room.
//
// It declines with half as much left as the other region's entries leave, so it never holds up what Space has let in.
// If the group has no majority with room, its leader proposes only what keeps it going, such as its first entry, or a trim that frees
// the disks. The follower then takes whatever is new or tiny, and catches up for as long as it can without stopping.
func (g *Group) lacksRoomFor(m *raftpb.Message) bool {
	h := g.host
	pressure := h.pressure.Load()
	if !pressure.DiskFull || g.id == DirectoryGroup {
		return false
	}
	const fewBytes = 4 << 10
	floor, bytes := floorBytes(pressure.DiskTotal), dataBytes(m.Entries)
	left := h.Room().Inbox + floor/2 - int64(DiskCopies*bytes)
	if g.othersHaveRoom() {
		return left < floor/4
	}
	return left < floor/16 && m.GetIndex() < m.GetCommit() && bytes > fewBytes
}

// othersHaveRoom reports whether a majority of the group can take entries without this replica.
func (g *Group) othersHaveRoom() bool {
	voters, able := g.membership().GetVoters(), 0
	for _, node := range voters {
		if p := g.host.peers[raftID(node)]; p != nil && p.up() && !p.stalled && p.handicaps[g.id].GetRoomForInbox() >= 0 {
			able++
		}
	}
	return able > len(voters)/2
}
