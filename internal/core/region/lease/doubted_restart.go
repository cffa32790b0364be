package lease

import (
	"cmp"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// Only the witness can tell of the successor in retired.go. If there is none, or it is silent, or it has restarted
// too, the directory goes on: a successor needed the word that these machines were powered off, and they were not.
// But that word may have been false, and the successor's writes are then on no disk that runs. So if the region was
// down for long enough, each of its shards lists a possible loss. It also takes no lease until the other region has
// agreed an epoch bump, or it would give the successor's epochs and seqs out again. It stays absent meanwhile
// (uptime.go), so in a cut the words that end an absence end this wait too.

// successorNeeds is less than a successor takes to acknowledge a write, since it first waits out the longest lease.
const successorNeeds = time.Duration(Longest)

// lastRestart is what a keeper knows of the directory's last restart on proved disks.
type lastRestart struct {
	// provedRestart is its nonce, or zero if a history has begun since.
	provedRestart uint64
	// downtime is set if, as its voters met, the region had not been known to be up for successorNeeds.
	downtime *leasepb.Downtime
	// witnessKnew says that the witness's first answer ruled a successor out.
	witnessKnew bool
}

// keepUptimeDate runs at each tick.
func (s *Service) keepUptimeDate(now machine.Instant) {
	if share := &s.view.share; share.present(now) {
		s.directory.KeepUptimeDate(s.m.Wall().Add(share.continuousUptime.Sub(now) - uptimeLasts))
	}
}

// lastRestart runs as a leadership begins. A calendar that has gone back hides nothing.
func (s *Service) lastRestart() lastRestart {
	r, now := lastRestart{provedRestart: s.directory.ProvedRestart()}, s.m.Wall()
	from, kept := s.directory.UptimeDate()
	if from.UnixMilli() == 0 && s.view.link.startedInTime { // This machine has rebooted, and has no date.
		from = now.Add(s.view.link.lastLed.Sub(s.m.Now()))
	}
	// The voters may have waited for a latecomer since they met. They were not running elsewhere meanwhile.
	met := now.Add(cmp.Or(s.directory.MajorityMetAt(), s.started).Sub(s.m.Now()))
	if kept && max(met.Sub(from), from.Sub(now)) >= successorNeeds {
		r.downtime = &leasepb.Downtime{Restart: r.provedRestart, FromUnixMs: from.UnixMilli(), ToUnixMs: now.UnixMilli()}
	}
	return r
}

// rulesOutSuccessor reports whether the witness has run since before the region went down, and has seen no later
// history. A boot that the lease record does not name knows that time only from its file, which may be an old copy.
func (k *keeper) rulesOutSuccessor(a *leasepb.WitnessAnswer) bool {
	missedNothing := a.GetStamp().GetBootId() == k.leaseRecord.GetWitness() || k.config.AllWereDown
	return missedNothing && a.GetOwnHistory() == k.incarnation
}

func (k *keeper) restartJudged() bool {
	return k.provedRestart == 0 || k.provedRestart == k.leaseRecord.GetJudgedRestart()
}

// mayReuseEpochs reports whether the region must take no lease, since a successor may have written under its epochs.
func (k *keeper) mayReuseEpochs() bool {
	return !k.restartJudged() || k.leaseRecord.GetAwaitsEpochBump()
}

// witnessEcho returns the stamp by which the witness believes an ask, and so comes to know its history. It must not
// until the restart is judged, or the next leader would take that knowledge for an old one.
func (k *keeper) witnessEcho() *leasepb.Stamp {
	if !k.restartJudged() {
		return nil
	}
	return k.witnessStamp
}

// judgeRestart records whether the restart is doubted. A directory that waits has listed its loss already.
func (k *keeper) judgeRestart(now machine.Instant, c *leasepb.LeaseRecord) *amendment {
	if k.restartJudged() || k.awaitsVerdict(now) && !k.waiting() {
		return nil
	}
	c.JudgedRestart = k.provedRestart
	// Until now only a word can have made the region present, or a voter that stayed up, which outweighs a calendar.
	stayedUp := k.share.present(now) && k.wordGiven == 0
	if k.waiting() || k.witnessKnew || k.downtime == nil || stayedUp {
		return &amendment{leaseRecord: c}
	}
	c.DoubtedDowntime = k.downtime
	c.AwaitsEpochBump = k.wordGiven == 0
	return &amendment{leaseRecord: c, what: "no witness can tell whether the region ran elsewhere while it was down"}
}

// DoubtedDowntime returns the last time for which the region's shards are to list a possible loss, or nil.
// Call it on the loop.
func (s *Service) DoubtedDowntime() *leasepb.Downtime {
	return s.view.share.bulletin.GetDoubtedDowntime()
}
