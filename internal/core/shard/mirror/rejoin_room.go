package mirror

import (
	"cmp"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// A rejoin takes room in both regions, and waits for it in both. Nothing is lost by waiting: the stranded writes stay
// on the deposed region's disks.
//
// The deposed region undoes no more at a step than its disks have room for. If they could not hold every backlog
// twice, its shards go one at a time. Each hands its stranded writes over, and trims them, before the next begins.
//
// The survivor files stranded writes only in room that its clients do not need. So that a few such writes do not hold
// up a rejoin on disks that were short of room already, they may take a little of what is kept for small tenants.

const (
	// stepShare says how much of the room that is left the entries of one step may hold: one part in so many. The step
	// writes them up to three times.
	stepShare = 8
	// ledgerShare says how much of Space.Kept stranded writes may take at the survivor, in the same way.
	ledgerShare = 8
	// blockedAfter is several times what it takes for room to come back after a trim.
	blockedAfter = 10 * time.Second
)

// rejoinRoom is a node's wait for room during a rejoin, on either side of it.
type rejoinRoom struct {
	// tight says that the disks could not hold every backlog twice more, and short that they are Space.Short.
	tight, short bool
	// filedAt is when the node last filed the other region's stranded writes, or zero.
	filedAt machine.Instant
	// filedWhileShort is the bytes of stranded writes that the node has taken since its disks last had room to spare.
	filedWhileShort int64
	// lackedSince is since when the rejoin has found no room, and lackedAt when it last looked in vain.
	lackedSince, lackedAt machine.Instant
	// lackedOn is the node whose disk it was.
	lackedOn string
}

// watchRejoinRoom runs at every heartbeat.
func (mr *Mirror) watchRejoinRoom(streams []*stream) {
	a := &mr.account
	space, known := spaceOf(streams)
	a.short = known && space.Short()
	a.tight = known && space.Room.Writes < space.Kept+2*a.held
	if !a.short {
		a.filedWhileShort = 0
	}
}

// entriesToUndo returns how many entries the shard's next step may undo, which is zero if it must wait.
func (s *stream) entriesToUndo() uint32 {
	entries := cmp.Or(s.mirror.config.UndoStepEntries, apply.UndoStepEntries)
	if s.shard.ToUndo() == 0 {
		return entries
	}
	if s.awaitsItsTurn() {
		return 0
	}
	space := s.shard.Space()
	for entries > 0 && s.shard.UndoStepBytes(entries) >= space.Room.Inbox/stepShare {
		entries /= 2
	}
	if entries == 0 && s.shard.UndoStepBytes(1) < space.Room.Inbox/3 {
		entries = 1
	}
	if entries == 0 {
		s.mirror.noteNoRoom(space.Node)
	}
	return entries
}

// awaitsItsTurn reports whether another of the node's shards is to end its rejoin first. With the survivor silent none
// could, and this region may need its shards back for a takeover of its own.
func (s *stream) awaitsItsTurn() bool {
	if !s.mirror.account.tight || !s.heardWithin(limits.PeerShardLostAfter) {
		return false
	}
	for _, k := range s.mirror.replicas {
		if other := k.shard; other.Status().Leader != "" && !other.MovedAway() && rejoinsBefore(other, s.shard) {
			return true
		}
	}
	return false
}

// rejoinsBefore orders a shard against one that is undoing. Every node finds the same order, so none waits in a circle.
func rejoinsBefore(first, undoing *shard.Shard) bool {
	switch first.ShardState().Phase {
	case ownership.Phase_PHASE_UNDOING:
		return cmp.Or(cmp.Compare(first.ToUndo(), undoing.ToUndo()), cmp.Compare(first.ID, undoing.ID)) < 0
	case ownership.Phase_PHASE_SALVAGING, ownership.Phase_PHASE_SEEDING:
		return true
	default:
		return first.HandsOverStranded()
	}
}

// mayFile reports whether the survivor has room for so many more bytes of stranded writes.
func (s *stream) mayFile(bytes int) bool {
	space := s.shard.Space()
	spare := !space.Short() && space.Room.Writes >= int64(replica.DiskCopies*bytes)
	little := s.mirror.account.filedWhileShort+int64(bytes) <= space.Kept/ledgerShare && space.Room.Inbox > 0
	if !spare && !little {
		s.mirror.noteNoRoom(space.Node)
	}
	return spare || little
}

// noteFiled counts stranded writes that the node is filing.
func (mr *Mirror) noteFiled(bytes int) {
	mr.account.filedAt = mr.m.Now()
	mr.account.filedWhileShort += int64(bytes)
}

// latelyFiled reports whether the logs may have stranded writes that the ledger has too, and that a tick could trim.
func (mr *Mirror) latelyFiled() bool {
	return mr.account.filedAt != 0 && mr.m.Now().Sub(mr.account.filedAt) < blockedAfter
}

// rejoinNeedsRoom reports whether the replay window must give way to a rejoin.
func (mr *Mirror) rejoinNeedsRoom() bool {
	a := &mr.account
	return a.tight && mr.lease.Standing().Deposed == mr.region || a.short && mr.latelyFiled() || mr.rejoinLacksRoom()
}

func (mr *Mirror) noteNoRoom(node string) {
	a, now := &mr.account, mr.m.Now()
	if !mr.rejoinLacksRoom() {
		a.lackedSince = now
	}
	a.lackedAt, a.lackedOn = now, node
}

// rejoinLacksRoom relies on this: whatever waits for room looks again at every heartbeat.
func (mr *Mirror) rejoinLacksRoom() bool {
	return mr.account.lackedAt != 0 && mr.m.Now().Sub(mr.account.lackedAt) < 4*heartbeatPeriod
}

func (mr *Mirror) rejoinAlarms() []string {
	if !mr.rejoinLacksRoom() || mr.m.Now().Sub(mr.account.lackedSince) < blockedAfter {
		return nil
	}
	return []string{alarm.RejoinBlocked.Sayf("a rejoin waits for room on %s, in which to file stranded writes. "+
		"They are safe meanwhile on the disks of the region that wrote them. Grow the disks", mr.account.lackedOn)}
}
