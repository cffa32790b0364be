package directory

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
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
//  5. A controller renews nothing while it knows of a revocation that it has not committed. A barrier needs no disk, so
//     it would otherwise go on granting for as long as its disks hang.
//  6. A directory that may have forgotten revocations grants nothing until it has recorded that it has caught up.
//  7. Only a controller that has passed a barrier since it was asked tells the other region that it has caught up.
//
// second_directory.go has the rules for a region that has two directories.

// caughtUpName names the document that has the nonce of the last restart after which the directory caught up on
// credentials.
const caughtUpName = "credentials/caught-up"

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
	// replaced is the same among the processes whose name another has since taken.
	replaced machine.Instant
	// recording says that the document caughtUpName is being written.
	recording bool
}

// catchUp is a controller's attempt to learn what the other region revoked while this one was away.
type catchUp struct {
	began machine.Instant
	// nonce goes out with each pull. An answer that repeats it is no older than this attempt.
	nonce    uint64
	answered bool
	answerer uint64 // the incarnation of the directory that did
	// told is the list of that answer. The feed will not do, since a replaced controller can take it back.
	told []*credential
}

// spreading is a committed change of credentials that some node may not have yet.
type spreading struct {
	version uint64
	// expires is when every credential lease that was granted before the change has run out.
	expires machine.Instant
	// name is what was changed, and entries has all that is known of it. The other region has until remoteBy to show
	// that it agrees.
	name     string
	entries  []*credential
	remoteBy machine.Instant
	done     func(provisional bool, err error)
}

// SetAlone names the source of whether the region may go on with the credentials that it has, as it must in a cut,
// and of whether an operator has vouched that its disks are current.
func (s *Service) SetAlone(alone func() (alone, vouched bool)) { s.alone = alone }

// AwaitsCredentials reports whether this node leads the directory, and has waited for some seconds to learn what the
// other region revoked.
func (s *Service) AwaitsCredentials() bool {
	st := s.controller
	return st != nil && st.grantor.catchUp != nil && s.m.Now().Sub(st.grantor.catchUp.began) >= 2*remoteWait
}

// Credential returns the credential whose secret has this hash, or nil if it is unknown or revoked.
// The answer means nothing unless trusted is true. Safe from any goroutine.
func (s *Service) Credential(secretHash [32]byte) (_ *credential, trusted bool) {
	// The credential lease is stored after the list that it was granted for, and dropped before ranAt moves on,
	// so they are loaded in the opposite order.
	ranAt := machine.Instant(s.ranAt.Load())
	until := machine.Instant(s.credentialLeaseUntil.Load())
	valid, _ := s.view.Load().secrets.find(secretHash)
	return valid, s.m.Now() < min(until, ranAt.Add(frozenAfter))
}

// Revoked reports whether the node knows that the secret with this hash has ended. Safe from any goroutine.
func (s *Service) Revoked(secretHash [32]byte) bool {
	valid, listed := s.view.Load().secrets.find(secretHash)
	return listed && valid == nil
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
	a.noticeFreeze()
	if machine.Instant(until) > a.voidUntil {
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
		g.renewing = false
		if err != nil || !st.current() {
			return
		}
		st.noticeFreeze()
		now := st.m.Now()
		if c := g.catchUp; c != nil && !st.dealsWith(c.answerer) {
			c.answered = false
		}
		switch speaks := st.foundings().Speaks; {
		case now < g.until && !st.mayHaveForgotten():
			g.catchUp = nil
			if speaks && len(revokedIn(st.mergeCredentials())) == 0 {
				g.until = asked.Add(credentialLeaseLength(len(st.roll())))
			}
		case g.catchUp == nil || now.Sub(g.renewed) > silence(0):
			// After a pause, an answer or a silence from before it says nothing, so the attempt starts again.
			g.catchUp = &catchUp{began: now, nonce: st.random()}
			st.pull(st.link.source)
		case !speaks || !st.caughtUp(now):
		case st.mayHaveForgotten():
			st.recordCaughtUp()
		default:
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
// or for an operator's word. That its lease record was confirmed says nothing of its credentials.
func (st *controller) caughtUp(now machine.Instant) bool {
	c := st.grantor.catchUp
	if !st.census.over || !isEmpty(st.mergeCredentials()) || len(newer(st.clusterMap().Credentials, c.told)) > 0 {
		return false
	}
	alone, vouched := st.alone()
	return c.answered || now.Sub(c.began) >= remoteWait && alone && (vouched || !st.mayHaveForgotten())
}

// mayHaveForgotten reports whether the directory has yet to catch up on credentials since it last restarted on unproved
// disks.
func (st *controller) mayHaveForgotten() bool {
	recorded, _ := st.Document(caughtUpName)
	nonce, _ := binary.Uvarint(recorded)
	return nonce != st.Restart().Nonce
}

func (st *controller) recordCaughtUp() {
	if g := &st.grantor; !g.recording {
		g.recording = true
		st.RecordCredentialsWhole(func(error) { g.recording = false }) // After a failure, the next tick tries again.
	}
}

// RecordCredentialsWhole records that the directory's last restart has cost it no revocation. Only the other region's
// list or an operator's word can show that. Call it at the directory's leader.
func (s *Service) RecordCredentialsWhole(done func(error)) {
	_, version := s.Document(caughtUpName)
	s.Swap(caughtUpName, version, binary.AppendUvarint(nil, s.Restart().Nonce), done)
}

func revokedIn(change *clusterMap) []*credential {
	return slices.DeleteFunc(slices.Clone(change.GetCredentials()), func(c *credential) bool { return !c.Revoked })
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
	if left <= 0 || !st.publishedAll() || st.mayHaveForgotten() {
		return 0
	}
	c.credentialLeaseEnd = max(c.credentialLeaseEnd, now.Add(withDrift(left)))
	return int64(c.instant.Add(left))
}

// noteProcess records which process speaks for a node. The one before it may still run:
//
//  1. c is cut off, and is started again on another machine.
//  2. A secret is revoked, and the new c reports that it knows.
//  3. The former c honours the secret for the rest of its credential lease.
func (st *controller) noteProcess(c *contact, bootID uint64) {
	if c.bootID != bootID {
		st.grantor.replaced = max(st.grantor.replaced, c.credentialLeaseEnd)
	}
	c.bootID = bootID
}

// publishedAll reports whether the near feed has every committed change.
func (st *controller) publishedAll() bool {
	return st.published && st.near.clusterMap.Version == st.clusterMap().Version
}

// answerCatchUp repeats a pull's nonce, with what has changed since an edition. It needs a barrier: a controller that
// was replaced, and does not know it yet, lacks what its successor has revoked. A region that was never founded has
// revoked nothing.
func (st *controller) answerCatchUp(to machine.Peer, edition, nonce uint64) {
	st.Barrier(func(err error) {
		if err == nil && st.current() &&
			(st.publishedAll() || len(st.clusterMap().Groups) == 0 && st.census.remembered == 0) {
			st.offer(to, edition, nonce)
		}
	})
}

// spread calls done once no node can judge a caller by an older cluster map than the committed one. The change of a
// name's entries is provisional unless the other region has shown that it honours no earlier secret of that name.
func (st *controller) spread(name string, done func(provisional bool, err error)) {
	if !st.current() {
		done(false, ErrUnknown)
		return
	}
	now := st.m.Now()
	st.grantor.spreading = append(st.grantor.spreading, spreading{
		version: st.clusterMap().Version, expires: now.Add(withDrift(credentialLeaseLength(len(st.roll())))),
		name: name, entries: slices.Clone(entriesOf(st.clusterMap().Credentials, name)),
		remoteBy: min(now.Add(pullGap), st.link.heard.Add(2*pullGap)), done: done,
	})
	st.finishSpreading()
}

func (st *controller) finishSpreading() {
	now := st.m.Now()
	st.grantor.spreading = slices.DeleteFunc(st.grantor.spreading, func(s spreading) bool {
		ends := st.credentialLeaseEndsBefore(s.version)
		if slices.ContainsFunc(s.entries, (*credential).GetRevoked) {
			// An earlier controller may have granted to a node that is no member, and that this one has never heard.
			ends = max(ends, st.grantor.replaced, st.began.Add(withDrift(credentialLeaseLength(len(st.roll())))))
		}
		if now < min(s.expires, ends) {
			return false
		}
		provisional := !agrees(entriesOf(st.remote.clusterMap.Credentials, s.name), s.entries) || !st.remoteSpeaks()
		if provisional && now < s.remoteBy {
			return false
		}
		if err := st.cannotEndSecrets(); err != nil {
			st.m.Soon(func() { s.done(false, pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "the change is recorded, but %v", err)) })
			return true
		}
		st.m.Soon(func() { s.done(provisional, nil) })
		return true
	})
}

// agrees reports whether the other region's entries of a name include these, and honour no secret that these lack.
//
// A put that revokes nothing here may still be meant as a rotation, of a name that only the other region has heard of.
// That region's secret ends when it records the new one, unless its own is the later by the calendar.
func agrees(theirs, entries []*credential) bool {
	honoured := func(c *credential) bool { return !c.Revoked }
	return len(newer(theirs, entries)) == 0 && !slices.ContainsFunc(newer(entries, effective(theirs)), honoured)
}

// credentialLeaseEndsBefore returns when the last credential lease runs out among the nodes that have not reported a
// version of the cluster map.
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
