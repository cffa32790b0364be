package replica

import (
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// A round brings each group a write or two, and a job costs more than those do: it finds all of its shard's memory cold,
// and stores a key for each log. No write waits for a follower to apply it. So a busy follower rests between the jobs
// of a group, unless a reader waits for that group.
const (
	// busyCommits is how many of its groups' commits in one tick make a node busy.
	busyCommits = 40
)

func restTime() time.Duration { return limits.Switch('l', time.Millisecond, 0) }

// rests is the host's part in that.
type rests struct {
	commits  int // in this tick
	busy     bool
	timerSet bool
}

// review runs once a tick.
func (r *rests) review() {
	r.busy = r.commits >= busyCommits && restTime() > 0
	r.commits = 0
}

// Hurry has the replica start its next job without a rest.
func (g *Group) Hurry() {
	g.applier.restsUntil = 0
	if g.applier.listed {
		g.host.turnSoon()
	}
}

// resting reports whether the group's next job should wait for more entries. If so, it sees that a later turn comes.
func (ap *applier) resting(now machine.Instant) bool {
	h := ap.host
	if now >= ap.restsUntil || ap.leader == nil || !ap.status.Ready || ap.log.recentBytes >= ownWorkerBytes {
		return false
	}
	if !h.rests.timerSet {
		h.rests.timerSet = true
		h.m.After(restTime(), func() {
			h.rests.timerSet = false
			h.turnSoon()
		})
	}
	return true
}

// planRest is called as a job starts. Each group has its own phase, so that a node's jobs do not come in bursts.
func (ap *applier) planRest(now machine.Instant) {
	if period := machine.Instant(restTime()); ap.host.rests.busy && ap.id != DirectoryGroup && period > 0 {
		phase := machine.Instant(ap.id) * period * 618 / 1000
		ap.restsUntil = now + period - (now+phase)%period
	}
}
