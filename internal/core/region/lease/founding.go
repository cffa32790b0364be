package lease

import (
	"slices"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A region's name does not say which directory speaks for it:
//
//  1. East has moved to new machines. Those are cut off, and its founders start on empty disks and found East again.
//  2. West confirms the second East, finds its shards empty, and takes their tenants over to re-seed them.
//  3. The first East still gets its lease from the witness. Both write.
//
// So each lease record names the one founding of the other region that it deals with. A founding is an incarnation of a
// directory, and its seats, which are the addresses of its voters. Any other founding is disowned: it is neither confirmed
// nor granted a lease, and its own grants do not count. It can come to replace the named one in two ways.
//
//   - It has most of the same seats, as after a power loss. If its disks are empty, the machines at all those seats must have
//     joined it. The old directory then has no quorum left, and so gets no more leases.
//   - Otherwise it is a stranger, and the old one may live on out of sight. That one is first taken over like any region that
//     has fallen silent, and its lease is waited out. The failover term then fences its shards for good.
//
// The lease record lists those that were replaced, and the witness, which reads it, serves them no more. No shard takes over
// for a re-seed until they have been waited out or declared dead (predecessor.go).
//
// The old directory may have moved since this region last heard it. It then grants itself no lease: see seats.go.

// rememberedFoundings bounds that list. Every power loss adds one.
const rememberedFoundings = 16

// foundings is what a keeper knows of foundings beyond the lease record.
type foundings struct {
	// seats are this directory's own.
	seats []string
	// vacated are those of formerSeats at which this directory has members that hold no directory. formerSeats are
	// those of the founding that the other region last said it deals with, in place of this one.
	vacated, formerSeats []string
	// echoedSeats are those that the other region has recorded, as of its latest answer.
	echoedSeats []string
	// answerer is the other region's founding, as in its latest answer that differed from the lease record. That was to an ask made
	// at answererAsked, and it has answered without a break from answererSince.
	answerer                     *leasepb.Founding
	answererWaits                bool
	answererAsked, answererSince machine.Instant
	// answererOnWord says that it goes on by an operator's word, and answererWord is no later than that, or zero. See word_age.go.
	answererOnWord bool
	answererWord   machine.Instant
	// named is when the lease record came to name the founding that it does, or else when this leadership began.
	named machine.Instant
	// predecessorUntil is when the leases of the founding before that are over.
	predecessorUntil machine.Instant
	// disownedUntil is a little after the other region last answered that it deals with another founding than this.
	disownedUntil machine.Instant
	// witnessDisownedUntil is the same for the witness. Only the status goes by it.
	witnessDisownedUntil machine.Instant
	// secondDirectoryUntil is when the lease of another founding of this region is over, as of the witness's latest word of one.
	secondDirectoryUntil machine.Instant
	// supplantedAt is when the latest ask was made to which the other region answered that it keeps to a rival of this founding.
	supplantedAt machine.Instant
	// wordGiven is when the last amendment that rests on an operator's word was proposed, or zero.
	wordGiven machine.Instant
	// remoteWaited says that the named founding waited to be confirmed at some answer.
	remoteWaited bool
	// remoteInForce says that it has answered this leader while it had a lease or a fresh word of an operator's. See confirmation.go.
	remoteInForce bool
	// metAsNew says that it has answered while neither region had ever had a lease, or under the order to found both.
	metAsNew bool
	// firstAsked is when each incarnation of the other region's directory first asked this leader.
	firstAsked map[uint64]machine.Instant
	// grantedUntil is when the leases that the other region and the witness gave this region are over, as they have told a directory that waits.
	grantedUntil machine.Instant
	// witnessSince is when the witness's present boot first answered.
	witnessSince machine.Instant
	// remoteStamp is that of its latest answer.
	remoteStamp *leasepb.Stamp
	// remoteRecord is the named founding's lease record, as in its latest ask.
	remoteRecord *leasepb.LeaseRecord
}

// dealsWith reports whether an incarnation of the other region's directory is the one that counts.
func (k *keeper) dealsWith(incarnation uint64) bool {
	named := k.leaseRecord.GetRemoteFounding()
	return named == nil || named.GetIncarnation() == incarnation
}

func (k *keeper) ownFounding(now machine.Instant) *leasepb.Founding {
	f := &leasepb.Founding{Incarnation: k.incarnation, Seats: k.seatsToTell(), Empty: k.leaseRecord.GetIncarnation() == 0}
	f.Leased = !k.waiting() && !k.retired && now < k.share.expires
	if f.Empty {
		f.Vacated = k.vacated
	}
	f.HasOnlyDisks = k.hasOnlyDisks()
	if k.wordAge(now) != nil {
		f.WordOverrules, f.Ancestors = k.leaseRecord.GetWordOverrules(), k.leaseRecord.GetAncestors()
	}
	return f
}

// observeFounding runs before the keeper takes another lease record.
func (k *keeper) observeFounding(now machine.Instant, c *leasepb.LeaseRecord) {
	switch {
	case k.leaseRecord == nil:
		k.named, k.predecessorUntil = now, now.Add(Longest.WaitOut())
	case c.GetRemoteFounding().GetIncarnation() != k.leaseRecord.GetRemoteFounding().GetIncarnation():
		k.namedClaim, k.retiredUntil = noClaim, 0
		if k.answerer.GetIncarnation() == c.GetRemoteFounding().GetIncarnation() {
			k.namedClaim = k.answererClaim
		}
		k.named, k.predecessorUntil = now, k.outstanding
		k.answerer = nil
		k.remoteInForce, k.metAsNew = false, false
		k.clearedAt = 0
		if k.leaseRecord.GetRemoteFounding() != nil && !k.isSurvivor() && (k.twoSites() || k.share.failoverTerm.Deposed() == k.region) {
			k.predecessorUntil = now.Add(Longest.WaitOut()) // it may have granted its own lease until it moved unseen, just now
		}
	}
}

// counts notes what an answer says of foundings, and reports whether the two regions deal with each other.
func (k *keeper) counts(asked machine.Instant, a *leasepb.RegionAnswer) bool {
	if k.remoteStamp = a.GetStamp(); a.GetDisowns() {
		k.disownedUntil, k.formerSeats = max(k.disownedUntil, asked.Add(contactTimeout)), a.GetKnownSeats()
	}
	// The other region judges a word only once it has asked this one, so its first answers are still about the last.
	judged := k.wordGiven == 0 || asked.Sub(k.wordGiven) >= listen
	if a.GetSupplanted() && !k.waiting() && judged {
		k.supplantedAt = max(k.supplantedAt, asked)
	}
	k.retired = k.retired || a.GetRetired()
	k.hearFounding(asked, a.GetFounding(), a.GetWaiting(), a.WordAge, a.DeclarationAge)
	return !a.GetDisowns() && k.dealsWith(a.GetFounding().GetIncarnation())
}

// hearFounding notes who has replied to what this keeper sent at an instant. A message that is merely late may be from a founding
// that has since been replaced. Only a reply to one sent after the last change shows that its sender has outlived that.
// A new leader has no seats to tell of until its first beat. If it were recorded so, no later founding could displace it.
func (k *keeper) hearFounding(asked machine.Instant, f *leasepb.Founding, waits bool, wordAge, declarationAge *int64) {
	named := k.leaseRecord.GetRemoteFounding()
	declared := DateWord(asked, declarationAge)
	if f.GetIncarnation() == named.GetIncarnation() && asked > k.named {
		k.namedHeard = max(k.namedHeard, asked)
		k.namedClaim = max(k.namedClaim, k.claimOf(f, declared, k.named))
	}
	if len(f.GetSeats()) == 0 || asked <= max(k.named, k.answererAsked) {
		return
	}
	if named != nil && f.GetIncarnation() == named.GetIncarnation() && slices.Equal(f.GetSeats(), named.GetSeats()) {
		if k.dealsWith(k.answerer.GetIncarnation()) {
			k.answerer = nil
		}
		return
	}
	if f.GetIncarnation() != k.answerer.GetIncarnation() || asked.Sub(k.answererAsked) >= contactTimeout {
		k.answererSince = asked
	}
	k.answerer, k.answererWaits, k.answererAsked = f, waits, asked
	k.answererOnWord, k.answererWord = wordAge != nil, DateWord(asked, wordAge)
	k.answererClaim = k.claimOf(f, declared, max(k.named, k.namedHeard))
}

// amendFounding returns the next change that the lease record's account of the other region needs, or nil.
func (k *keeper) amendFounding(now machine.Instant, c *leasepb.LeaseRecord) *amendment {
	switch f := k.answerer; {
	case k.unfounded() && f.GetEmpty() && !k.dealsWith(f.GetIncarnation()):
		c.RemoteFounding = f // Its predecessor was never confirmed either, and so has had no lease.
		return &amendment{leaseRecord: c}
	case f != nil && k.dealsWith(f.GetIncarnation()):
		if named := c.GetRemoteFounding(); named != nil && slices.Equal(f.GetSeats(), named.GetSeats()) {
			break
		}
		c.PredecessorMayRun = c.GetPredecessorMayRun() || c.GetRemoteFounding() == nil
		c.RemoteFounding = f
		return &amendment{leaseRecord: c}
	case f != nil && now.Sub(k.answererAsked) < contactTimeout && k.mayReplace(now):
		replaced := slices.DeleteFunc(c.GetReplacedFoundings(), func(incarnation uint64) bool { return incarnation == f.GetIncarnation() })
		c.ReplacedFoundings = append(replaced[max(0, len(replaced)+1-rememberedFoundings):], c.GetRemoteFounding().GetIncarnation())
		if !displaces(f, c.GetRemoteFounding()) {
			c.Ousted = c.GetRemoteFounding()
			c.SecondDirectoryMayRun = c.GetSecondDirectoryMayRun() || k.answererClaim != claimOfOperator || !k.answererWaits
		}
		c.SecondDirectoryMayRun = c.GetSecondDirectoryMayRun() || c.GetRemoteSecondDirectoryMayRun() // The new one may have forgotten it.
		c.RemoteFounding, c.PredecessorLingers = f, true
		c.PredecessorMayRun = true
		c.Replacements++
		return &amendment{leaseRecord: c, what: "took a new incarnation of the other region's directory in place of the last"}
	}
	if a := k.amendPredecessor(now, c); a != nil {
		return a
	}
	if c.GetSupplanted() != k.supplanted() {
		c.Supplanted = k.supplanted()
		return &amendment{leaseRecord: c}
	}
	if k.noteSecondDirectory(now, c) {
		return &amendment{leaseRecord: c, what: "the witness has heard from another directory of this region"}
	}
	if told := k.remoteRecord; told != nil && told.GetSecondDirectoryMayRun() != c.GetRemoteSecondDirectoryMayRun() {
		c.RemoteSecondDirectoryMayRun = told.GetSecondDirectoryMayRun()
		return &amendment{leaseRecord: c}
	}
	if c.GetPredecessorLingers() && now >= k.predecessorUntil {
		c.PredecessorLingers = false
		return &amendment{leaseRecord: c}
	}
	return nil
}

// mayReplace reports whether the answerer may take the named founding's place. One that still answers keeps it.
func (k *keeper) mayReplace(now machine.Instant) bool {
	if k.answererWaits && k.awaitsWitness(k.answerer.GetSeats()) || k.mayHaveSuccessor() {
		return false
	}
	if !k.suffices(now, k.answererClaim) && !k.canWaitOut(now) {
		return false // If the named one is only cut off, it can go on when the link heals.
	}
	bothRun := k.namedHeard > k.answererSince
	hasItsSeats := !k.isStranger() && displaces(k.answerer, k.leaseRecord.GetRemoteFounding())
	if hasItsSeats && !bothRun {
		return true
	}
	return now.Sub(max(k.awake, k.remoteHeard)) >= contactTimeout && (!k.isStranger() || k.current() && k.isSurvivor() && now >= k.outstanding)
}

// confirmedDown reports whether an operator has just said that the other region's earlier directory is down. It then grants itself
// no lease when it returns (uptime.go). Unless the witness can tell it the seats, a directory that waits needs that word before it
// deals with a founding on empty disks, since the seats that it has recorded may be old:
//
//  1. East moves its directory, and West records that. So East goes on granting its own lease.
//  2. West comes back on disks from before the move, and cannot reach East's new machines.
//  3. East's former machines start on empty disks. They have all the seats that West now knows of.
func (k *keeper) confirmedDown() bool {
	if k.order == nil || !k.order.rehearsed {
		return false
	}
	return k.order.word == WitnessStoppedToo || k.order.word == RegionDown && (k.twoSites() || k.witnessHasOrder())
}

// secondDirectoryWrites reports whether the witness has heard from a founding of this region on other machines that may still hold a lease.
// This directory then goes on waiting, though the other region would confirm it:
//
//  1. East moves its directory, and West has not heard of that, or has forgotten it with its disks.
//  2. East's former machines start on copies of their disks from before the move. To West, East has only lost power.
//  3. Nothing is re-seeded, so nothing else waits for the first East's lease.
func (k *keeper) secondDirectoryWrites(now machine.Instant) bool {
	return k.waiting() && now < k.secondDirectoryUntil
}

// foundingNews fills in the bulletin's part on foundings.
func (k *keeper) foundingNews(now machine.Instant, b *leasepb.Bulletin) *leasepb.Bulletin {
	c := k.leaseRecord
	b.Founding, b.RemoteFounding = k.ownFounding(now), c.GetRemoteFounding()
	b.PredecessorLingers = c.GetPredecessorLingers() || !k.remoteIsSole(now)
	b.MovedUnseen, b.HasMoved = k.movedUnseen(), k.hasMoved() && k.grantsItself(now)
	b.AwaitsWitness, b.AfterBlackout = k.heldByWitness(now), c.GetAfterBlackout()
	b.SecondDirectoryMayRun = c.GetSecondDirectoryMayRun()
	b.DoubtedDowntime = c.GetDoubtedDowntime()
	b.WitnessKeepsNoFile = k.witness.GetKeepsNoFile()
	b.Disowned = slices.Clip(c.GetReplacedFoundings())
	b.Stranger = k.strangerAnswers(now)
	heldOff := k.answerer != nil && k.needsDeclaration(now, k.answerer.GetIncarnation())
	if b.Stranger || heldOff {
		b.Disowned = append(b.Disowned, k.answerer.GetIncarnation())
	}
	bothWait := k.waiting() && k.lastAnswer.GetWaiting() // as after any power loss, each names the other's last history
	disowned := now < k.disownedUntil && !bothWait || now < k.witnessDisownedUntil && now >= k.share.expires
	b.IsDisowned = disowned && now.Sub(max(k.awake, k.remoteHeard)) >= contactTimeout || k.secondDirectoryWrites(now) || k.supplanted()
	return b
}

// Founding returns this region's directory's incarnation, as far as this node has heard. Safe from any goroutine.
func (s *Service) Founding() uint64 {
	return s.published.Load().share.bulletin.GetFounding().GetIncarnation()
}

// FoundingIsNear reports whether that is the directory whose map this node has, as far as their seats show. Call it on the loop.
func (s *Service) FoundingIsNear() bool {
	seats := s.view.share.bulletin.GetFounding().GetSeats()
	return slices.ContainsFunc(directoryPeers(s.directory.Near()), func(p machine.Peer) bool { return slices.Contains(seats, p.Address) })
}

// Disowns reports whether an incarnation is known not to speak for the other region. Safe from any goroutine.
func (s *Service) Disowns(incarnation uint64) bool {
	return slices.Contains(s.published.Load().share.bulletin.GetDisowned(), incarnation)
}

// PredecessorsExpired reports whether no founding of the other region can hold a lease but this one. The directories must have met:
// until then the witness goes on renewing the last one's lease, and this directory may yet meet that one instead. Safe from any goroutine.
func (s *Service) PredecessorsExpired(incarnation uint64) bool {
	b := s.published.Load().share.bulletin
	return incarnation != 0 && b.GetRemoteFounding().GetIncarnation() == incarnation && !b.GetPredecessorLingers()
}
