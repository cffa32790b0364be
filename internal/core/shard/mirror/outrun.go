package mirror

import (
	"cmp"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// A region that is catching up passes its reads on, and their answers share the link with its backlog. Say the link carries
// 750 KB a second, West writes 200, and East's reads take 650. The reads have many connections and the backlog may have one,
// so the backlog grows. East then stays behind, and so goes on passing its reads on, for as long as the load lasts.
//
// So a leader watches for a backlog that waits for the link and does not shrink. Its shard is then outrun, as its other replicas
// learn with the lag probes, and their nodes stop passing reads on. That lasts until the shard has caught up.
// If it ended once the backlog shrank, the reads would come back and undo the gain. Nor may a few go on: their answers can be of any size.
//
// Where the link is ample a backlog waits here, for its turn to be applied, so it is not outrun however slowly it drains.

// trialLasts is less than eastGivesWayAfter, so that a leader ends a trial before it hands over a shard that gets nothing.
const trialLasts = 5 * time.Second

// drainTrial is a period over which a node watches the backlog of the shards that it leads and that are catching up.
type drainTrial struct {
	began   machine.Instant
	missing uint64 // when it began
	// idle counts the heartbeats at which the other region was heard and had sent nothing to work on.
	heartbeats, idle int
}

func (k *lagProbes) farBehind(now machine.Instant) bool {
	return k.catchingUp() && k.lag(now) >= normalLag
}

// watchOutrun runs at every heartbeat.
func (mr *Mirror) watchOutrun(now machine.Instant) {
	if mr.failsTrial(now) {
		for _, s := range mr.streams {
			s.lagProbes.outrun = true
		}
	}
	was, behind := mr.outrun, false
	mr.outrun = false
	for _, k := range mr.replicas {
		k.outrun = k.outrun && k.farBehind(now) && !k.shard.MovedAway()
		mr.outrun = mr.outrun || k.outrun
		behind = behind || k.farBehind(now) && !k.shard.MovedAway()
	}
	if !behind {
		mr.readsBegan = 0
	}
	if mr.outrun && !was {
		mr.m.Log().Warn("the link brings too little to catch up; reads will not be passed on until the backlog has drained")
	}
}

// failsTrial reports whether a trial has just ended in which the node was mostly idle, and its backlog did not shrink.
func (mr *Mirror) failsTrial(now machine.Instant) (failed bool) {
	missing, heard, busy := uint64(0), false, false
	for _, s := range mr.streams {
		if s.lagProbes.farBehind(now) && s.shard.ShardState().Readable() {
			missing += s.missing()
			heard = heard || s.heardWithin(limits.PeerShardLostAfter)
			busy = busy || s.proposals > 0 || s.holding()
		}
	}
	t := &mr.trial
	if t.heartbeats++; heard && !busy {
		t.idle++
	}
	if missing == 0 || t.missing == 0 || now.Sub(t.began) >= trialLasts {
		failed = t.missing > 0 && missing >= t.missing && t.idle > t.heartbeats/2
		*t = drainTrial{began: now, missing: missing}
	}
	return failed
}

// AdmitRemoteRead reports whether the link can spare room for a read that is about to be passed on.
//
// A backlog may have been held up by something else before any read crossed, so a node's reads get the length of one trial.
func (mr *Mirror) AdmitRemoteRead() bool {
	now := mr.m.Now()
	mr.readsBegan = cmp.Or(mr.readsBegan, now)
	return !mr.outrun || now.Sub(mr.readsBegan) < trialLasts
}
