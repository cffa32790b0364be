package mirror

import (
	"cmp"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// A region that is behind passes reads on: all while it is catching up, and otherwise those whose token has not arrived.
// Their answers share the link with its backlog. Say the link carries
// 750 KB a second, West writes 200, and East's reads take 650. The reads have many connections and the backlog may have one,
// so the backlog grows. East then stays behind, and so goes on passing its reads on, for as long as the load lasts.
//
// So a leader watches for a backlog that waits for the link and does not shrink. Its shard is then outrun, as its other replicas
// learn with the lag probes, and their nodes stop passing reads on. That lasts until the shard's lag has been normal for the length of a trial.
// If it ended sooner, tokens would still be ahead of the shard, and their reads would undo the gain. Nor may a few go on: their answers can be of any size.
//
// Where the link is ample a backlog waits here, for its turn to be applied or for room on the disks, so it is not outrun however slowly it drains.
// The exception is a backlog of very large entries. Those wait for the stream's window, and small writes behind them can make it seem to grow.

// trialLasts is less than eastGivesWayAfter, so that a leader ends a trial before it hands over a shard that gets nothing.
const trialLasts = 5 * time.Second

// fewReads may go unanswered in a trial for reasons of their own.
const fewReads = 8

// drainTrial is a period over which a node watches the backlog of the shards that it leads and that are far behind.
type drainTrial struct {
	began machine.Instant
	// streams are those whose peer shard was heard when it began. Another's backlog was not known, and would seem to grow when a cut heals.
	streams []*stream
	missing uint64 // from those, when it began
	// idle counts the heartbeats at which the other region was heard and had sent nothing to work on.
	heartbeats, idle int
	// reads counts those that the node was about to pass on.
	reads, unanswered int
}

func (k *lagProbes) farBehind(now machine.Instant) bool {
	return k.lag(now) >= normalLag && !k.shard.ShardState().Halted && !k.shard.MovedAway()
}

func (k *lagProbes) latelyBehind(now machine.Instant) bool {
	return k.lastBehind != 0 && now.Sub(k.lastBehind) < trialLasts
}

// watchOutrun runs at every heartbeat.
func (mr *Mirror) watchOutrun(due []*lagProbes, streams []*stream, now machine.Instant) {
	if mr.failsTrial(streams, now) {
		for _, s := range mr.streams {
			s.lagProbes.outrun = true
		}
	}
	was, behind := mr.outrun, false
	mr.outrun = false
	for _, k := range due {
		if k.farBehind(now) {
			k.lastBehind = now
		}
		k.outrun = k.outrun && k.latelyBehind(now)
		mr.outrun = mr.outrun || k.outrun
		end := k.shard.ShardState().Inbox.End
		mr.crowded, k.inboxEnd = mr.crowded || k.outrun && end != k.inboxEnd, end
		behind = behind || k.latelyBehind(now)
	}
	mr.crowded = mr.crowded && mr.outrun
	if !behind {
		mr.readsBegan = 0
	}
	if mr.outrun && !was {
		mr.m.Log().Warn("the link brings too little to catch up; reads may not be passed on until the backlog has drained")
	}
}

// failsTrial reports whether a trial has just ended in which the node was mostly idle, and either its backlog did not shrink or most
// of its reads got no answer in time. Such reads take the link for nothing, and may leave the backlog just enough to creep.
func (mr *Mirror) failsTrial(streams []*stream, now machine.Instant) (failed bool) {
	t := &mr.trial
	next, missing, busy := drainTrial{began: now}, uint64(0), false
	for _, s := range streams {
		if s.lagProbes.farBehind(now) && s.shard.ShardState().Readable() {
			if slices.Contains(t.streams, s) {
				missing += s.missing()
			}
			if s.heardWithin(limits.PeerShardLostAfter) {
				next.streams, next.missing = append(next.streams, s), next.missing+s.missing()
			}
			busy = busy || s.proposals > 0 || s.holding() || s.lacksRoom
		}
	}
	if t.heartbeats++; len(next.streams) > 0 && !busy {
		t.idle++
	}
	if missing == 0 || t.missing == 0 || now.Sub(t.began) >= trialLasts {
		crowdedOut := missing >= t.missing || t.unanswered > max(t.reads/2, fewReads)
		failed = t.missing > 0 && crowdedOut && t.idle > t.heartbeats/2
		*t = next
	}
	return failed
}

// RemoteReadUnanswered notes that a read which was passed on got no answer in time.
func (mr *Mirror) RemoteReadUnanswered() {
	mr.crowded = true
	mr.trial.unanswered++
}

// AdmitRemoteRead reports whether the link can spare room for a read that is about to be passed on.
//
// A backlog may have been held up by something else before any read crossed, so a node's reads get the length of one trial.
// And they go on while the backlog stands still and they are all answered in time: then the link has room, and loses the entries.
func (mr *Mirror) AdmitRemoteRead() bool {
	now := mr.m.Now()
	mr.readsBegan = cmp.Or(mr.readsBegan, now)
	mr.trial.reads++
	return !mr.outrun || !mr.crowded || now.Sub(mr.readsBegan) < trialLasts
}
