package mirror

import (
	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
)

// A stream says and decides nothing unless its shard's history holds its grant (lease/histories.go). It only takes entries.
// It is not enough to keep a retired history from its own region's clients:
//
//  1. East's shard is cut off from its directory, and goes on in a new history on other machines. West confirms that.
//  2. The former machines acknowledge one of West's entries, so West tells a client that both regions have it.
//  3. West dies, and the successors take over without it.
//
// Or the former machines surrender, and West takes tenants over that their successors still write.
// The silence also means that a new history is confirmed, by its peer shard or on a word, only after its predecessor has stopped.

// grantAlarmAfter is longer than a new history waits for its predecessor.
var grantAlarmAfter = 2 * lease.Longest.WaitOut()

// claimant is what a replica must remember to make its claims.
type claimant struct {
	// restart is the shard's RestartSeen, which has been so since restartAt, or a moment longer.
	restart   uint64
	restartAt machine.Instant
	// restarted says that it has had no lease since.
	restarted bool
	// peerHasEntries says that the peer shard has shown entries of this one's log. This region may have lost its disks,
	// and the other may lose its own before the re-seed ends.
	peerHasEntries bool
}

func (mr *Mirror) grant(sh *shard.Shard) *lease.Grant { return mr.lease.Grant(sh.ID, sh.History()) }

func (s *stream) grant() *lease.Grant { return s.mirror.grant(s.shard) }

func (s *stream) granted() bool { return s.grant().Held(s.m.Now()) }

func (mr *Mirror) followRestarts(k *lagProbes) {
	if restart := k.shard.RestartSeen(); restart > k.restart {
		k.restart, k.restartAt = restart, mr.m.Now()
		k.restarted = true
	}
	k.restarted = k.restarted && !mr.grant(k.shard).LeasedSince(k.restartAt)
}

// Shards implements lease.Claimant, as do Claims, Granted and EndHistory.
func (mr *Mirror) Shards() []uint32 { return mr.rota.IDs() }

// Claims relies on this: a replica rests only while it is ready, and granted as one that has served.
func (mr *Mirror) Claims(part, parts int) *leasepb.GrantAsk {
	ask := &leasepb.GrantAsk{}
	for _, k := range mr.rota.StirredOrIn(part, parts) {
		if k.stream != nil {
			ask.Claims = append(ask.Claims, k.stream.claim())
		}
		sh := k.shard
		if !sh.Status().Ready || !mr.grant(sh).Admitted() {
			ask.Forming = append(ask.Forming, sh.ID)
		}
	}
	return ask
}

func (s *stream) claim() *leasepb.Claim {
	a, k := s.shard.ShardState(), s.lagProbes
	s.mirror.followRestarts(k)
	claim := &leasepb.Claim{Shard: s.shard.ID, History: s.shard.History(), Served: !a.Hollow || k.peerHasEntries}
	switch {
	case a.Waiting && !a.Proved:
		claim.Kind = leasepb.Claim_NEW
		claim.Processes = s.shard.Processes()
	case a.Waiting || k.restarted:
		claim.Kind = leasepb.Claim_RESTARTED
	}
	if a.PresumedIntact {
		claim.PresumedLineage = s.shard.Lineage()
	}
	return claim
}

func (mr *Mirror) Granted(id uint32, g *lease.Grant) {
	if k := mr.replicas[id]; k != nil {
		// A word, a takeover or an epoch bump counts for the replicas that were open by then, but not if another history could use it.
		k.unsettle()
		k.opened = max(k.opened, g.SucceededAt)
	}
	s := mr.stream(id)
	if s == nil {
		return
	}
	s.greet()
	if s.flowing() {
		s.peer.data.Kick()
	}
}

func (mr *Mirror) EndHistory(id uint32, history uint64) {
	if s := mr.stream(id); s != nil && s.shard.History() == history && !s.granted() {
		mr.m.Log().Warn("the shard may have gone on elsewhere since these disks last served; beginning a history", "shard", id)
		s.shard.BeginHistory()
	}
}

// awaitGrant is the heartbeat of a stream that has none. The peer shard's silence meanwhile says nothing of it.
func (s *stream) awaitGrant() {
	now := s.m.Now()
	s.began, s.movedAt = now, now
}

// withinAllowance returns the standing, less a takeover that the shard's grant does not allow yet.
// A history that is being waited out must use no term or epoch bump that its successor will take for fresh.
func (s *stream) withinAllowance(standing lease.Standing) lease.Standing {
	if allowed := s.grant().Allowance; standing.Term > allowed.GetTerm() || standing.EpochBumps > allowed.GetEpochBumps() {
		standing.OldLeaseExpired = false
	}
	return standing
}

// hasServed reports whether the shard is known not to be new, or the directory may have lost the note with its disks.
// A shard that has lost its disks in both regions looks exactly like one of a new cluster.
func (s *stream) hasServed() bool {
	near := s.mirror.geography.Near()
	return s.grant().Served || s.lagProbes.peerHasEntries || near != nil && near.Refounded
}

// knowsWhetherNew reports whether an empty shard may go by that. A directory that waits may be of a cluster that is never founded.
func (s *stream) knowsWhetherNew() bool {
	return s.grant().Confirmed && s.mirror.geography.Near() != nil
}

func (s *stream) grantAlarms() []string {
	if s.m.Now().Sub(s.grantedAt) < grantAlarmAfter {
		return nil
	}
	return []string{alarm.NoGrant.Sayf("some shards that %s leads have stopped, since the directory does not grant them their lease. "+
		"Start the directory's nodes, or mend the network to them. If another machine has taken this one's place, stop this one",
		s.m.Self().Name)}
}
