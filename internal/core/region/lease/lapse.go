package lease

import (
	"math/bits"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A region that has no lease may have a successor, though none of its processes has stopped:
//
//  1. East's machines are cut off. East goes on from copies of their disks, and acknowledges writes.
//  2. The copies are lost, and so are West's disks. The first East is recovered.
//  3. Its shards have run all along, and their peers are empty. None of them knows of the writes of step 1.
//
// Only the other region's memory can be relied on to tell of that, since the witness may have lost its file. So a
// lapse of the lease stays in doubt until the other region answers in the history that it had then. If a new history
// is taken in its place first, each shard lists a possible loss, as after a doubted restart.

// noteLapse adds that to an amendment. A word or the witness gives a lease without the other region having answered,
// so the lapse is recorded.
func (k *keeper) noteLapse(now machine.Instant, date time.Time, a *amendment) {
	c, forgot := a.leaseRecord, k.remoteForgotBy(a.leaseRecord)
	if c.GetLapse() == nil && ((a.word || forgot) && k.hasLapsed(now) || k.mustNoteLapse(now)) {
		c.Lapse = &leasepb.Downtime{Open: true}
		if k.share.earned != 0 {
			c.Lapse.FromUnixMs = date.Add(-stretch(max(now.Sub(k.share.earned), 0))).UnixMilli()
		}
	}
	if c.GetLapse() == nil || !forgot {
		return
	}
	c.DoubtedDowntime = c.Lapse
	// The other region may note a lapse at the same meeting, and its losses need other ids.
	c.DoubtedDowntime.Restart = c.GetRemoteFounding().GetIncarnation() ^ bits.RotateLeft64(k.incarnation, 1)
	c.DoubtedDowntime.ToUnixMs = date.UnixMilli()
	c.Lapse = nil
}

func (k *keeper) hasLapsed(now machine.Instant) bool {
	return k.retired || now >= k.share.expires && !k.unfounded() && !k.isNew()
}

// mustNoteLapse reports whether one that is not recorded has lasted long enough for a successor. A directory that has
// had no lease since it started is judged by doubted_restart.go.
func (k *keeper) mustNoteLapse(now machine.Instant) bool {
	long := k.share.expires != 0 && now.Sub(k.lastLeased()) >= successorNeeds
	return long && k.leaseRecord.GetLapse() == nil
}

// lastLeased returns about when this node's latest lease was asked for.
func (k *keeper) lastLeased() machine.Instant { return k.share.expires.Add(-k.config.Length.lasts()) }

func (k *keeper) remoteForgotBy(next *leasepb.LeaseRecord) bool {
	return next.GetRemoteFounding().GetIncarnation() != k.leaseRecord.GetRemoteFounding().GetIncarnation()
}

// lapseIsCleared reports whether the other region has answered since. Its shards then tell their peers.
func (k *keeper) lapseIsCleared(now machine.Instant) bool {
	return k.leaseRecord.GetLapse() != nil && k.remoteHeard > max(k.wordGiven, k.lastLapsed) && !k.hasLapsed(now)
}
