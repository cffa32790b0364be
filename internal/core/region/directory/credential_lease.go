package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// A node judges callers by its own list of credentials, which is stale if the node has restarted,
// was frozen, or is cut off. So it trusts the list only for a few seconds at a time, which the controller
// grants with each update. The rules:
//
//  1. A grant counts from before a barrier, and the node counts it from before it asked. A replaced
//     controller, a late message or a pause can therefore only shorten it.
//  2. A change of credentials is acknowledged only once every node has it, or has let its credential lease run out.
//     From then on no node of the region honours the old secret.
//  3. A controller renews a credential lease that is still running. If it has lapsed the region may have been away, and
//     a secret revoked in the other region meanwhile, so the controller catches up before it grants again.
//  4. A node that was frozen drops its credential lease, though it has not run out. The other region does not wait
//     for this one before it acknowledges a revocation.

// grantor is the controller's part in that.
type grantor struct {
	// until is the end of what it may grant, and renewed is when its latest barrier passed.
	until, renewed machine.Instant
	renewing       bool
	renewal        cooldown
	catchUp        *catchUp // nil unless the credential lease has lapsed
	spreading      []spreading
	// forgotten is when the last credential lease ends among the nodes that are not members and have stopped calling.
	forgotten machine.Instant
}

// catchUp is a controller's attempt to learn what the other region revoked while this one was away.
type catchUp struct {
	began machine.Instant
	// nonce goes out with each pull. An answer that repeats it is no older than this attempt.
	nonce    uint64
	answered bool
}

// spreading is a committed change of credentials that some node may not have yet.
type spreading struct {
	version uint64
	// expires is when every credential lease that was granted before the change has run out.
	expires machine.Instant
	done    func(error)
}

// SetAlone names the source of whether the region is confirmed and cannot hear the other's directory.
// It then goes on with the credentials that it has, as it must in a cut.
func (s *Service) SetAlone(alone func() bool) { s.alone = alone }

// Credential returns the credential whose secret has this hash, or nil if it is unknown or revoked.
// The answer means nothing unless trusted is true. Safe from any goroutine.
func (s *Service) Credential(secretHash [32]byte) (_ *credential, trusted bool) {
	// The credential lease is stored after the list that it was granted for, and dropped before ranAt moves on,
	// so they are loaded in the opposite order.
	ranAt := machine.Instant(s.ranAt.Load())
	until := machine.Instant(s.credentialLeaseUntil.Load())
	return s.view.Load().credentials[secretHash], s.m.Now() < min(until, ranAt.Add(frozenAfter))
}

// noticeFreeze must come before anything that takes or grants a credential lease, since messages that waited
// through a freeze may be handled before the first tick.
func (s *Service) noticeFreeze() {
	now, ranAt := s.m.Now(), machine.Instant(s.ranAt.Load())
	if ranAt != 0 && now.Sub(ranAt) >= frozenAfter {
		s.credentialLeaseUntil.Store(0)
		s.voidUntil = ranAt.Add(tick + credentialLeaseLength(len(s.known())))
		if st := s.controller; st != nil {
			st.grantor.until, st.grantor.catchUp = 0, nil
		}
	}
	s.ranAt.Store(int64(now))
}

// credentialLease takes a grant. The node's list must already be the one that came with it.
func (a *agent) credentialLease(until int64) {
	if a.noticeFreeze(); machine.Instant(until) > a.voidUntil {
		a.credentialLeaseUntil.Store(max(a.credentialLeaseUntil.Load(), until))
	}
}

// renewCredentialLease extends what the controller may grant, once a beat, and at every tick while it catches up.
func (st *controller) renewCredentialLease(asked machine.Instant) {
	g := &st.grantor
	if g.renewing || g.catchUp == nil && !g.renewal.due(asked, beat(0)) {
		return
	}
	g.renewing = true
	st.Barrier(func(err error) {
		if g.renewing = false; err != nil || !st.current() {
			return
		}
		st.noticeFreeze()
		now := st.m.Now()
		switch {
		case now < g.until:
			g.until = asked.Add(credentialLeaseLength(len(st.roll())))
		case g.catchUp == nil || now.Sub(g.renewed) > silence(0):
			// After a pause, an answer or a silence from before it says nothing, so the attempt starts again.
			g.catchUp = &catchUp{began: now, nonce: st.random()}
			st.pull(st.link.source)
		case st.caughtUp(now):
			g.until, g.catchUp = asked.Add(credentialLeaseLength(len(st.roll()))), nil
			st.updateAll()
		}
		g.renewed = now
	})
}

// caughtUp reports whether the directory has every revocation that it can get.
//
// Silence alone is not enough for a directory that restarted as a whole. Its disks may be old, and
// lack a revocation that both regions once had; so it waits, like its shards, for the other region
// or for an operator's word.
func (st *controller) caughtUp(now machine.Instant) bool {
	c := st.grantor.catchUp
	if !st.census.over || !isEmpty(st.mergeCredentials()) {
		return false
	}
	return c.answered || now.Sub(c.began) >= remoteWait && st.alone()
}

func (st *controller) updateAll() {
	st.eachContact(func(c *contact) {
		if c.open && !c.down {
			st.update(c)
		}
	})
}

// grant returns until when, by its own clock, a node may trust the published credentials, or zero.
func (st *controller) grant(c *contact) int64 {
	st.noticeFreeze()
	now := st.m.Now()
	left := st.grantor.until.Sub(now)
	if left <= 0 || !st.publishedAll() {
		return 0
	}
	c.credentialLeaseEnd = max(c.credentialLeaseEnd, now.Add(withDrift(left)))
	return int64(c.instant.Add(left))
}

// publishedAll reports whether the near feed has every committed change.
func (st *controller) publishedAll() bool {
	return st.published && st.near.clusterMap.Version == st.clusterMap().Version
}

// nonceFor returns what to answer to a pull's nonce. A region that was never founded has revoked nothing.
func (s *Service) nonceFor(asked uint64) uint64 {
	if st := s.controller; st != nil && (st.publishedAll() || len(st.clusterMap().Groups) == 0 && st.census.remembered == 0) {
		return asked
	}
	return 0
}

// spread calls done once no node can judge a caller by an older cluster map than the committed one.
func (st *controller) spread(done func(error)) {
	if !st.current() {
		done(ErrUnknown)
		return
	}
	expires := st.m.Now().Add(withDrift(credentialLeaseLength(len(st.roll()))))
	st.grantor.spreading = append(st.grantor.spreading, spreading{st.clusterMap().Version, expires, done})
	st.finishSpreading()
}

func (st *controller) finishSpreading() {
	now := st.m.Now()
	st.grantor.spreading = slices.DeleteFunc(st.grantor.spreading, func(s spreading) bool {
		if now < min(s.expires, st.credentialLeaseEndsBefore(s.version)) {
			return false
		}
		st.m.Soon(func() { s.done(nil) })
		return true
	})
}

// credentialLeaseEndsBefore returns when the last credential lease runs out among the nodes that have not reported a version of the cluster map.
func (st *controller) credentialLeaseEndsBefore(version uint64) machine.Instant {
	ends := st.grantor.forgotten
	for _, c := range st.contacts {
		if c.name != st.name && c.report.GetVersion() < version {
			ends = max(ends, c.credentialLeaseEnd)
		}
	}
	return ends
}

// withDrift lengthens a time that another machine counts. Its clock may be 1% slow, and this one 1% fast.
func withDrift(d time.Duration) time.Duration { return d + d/20 }
