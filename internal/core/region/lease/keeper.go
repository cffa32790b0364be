package lease

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// keeper is the rules that a directory's leader follows, for one period of leadership. It does no
// I/O: the shell shows it the time, the lease record and the answers, and it says what to ask, what to
// answer and (in amend.go) which lease record should come next.
type keeper struct {
	config Config
	region pb.Region
	share  *share
	link   *link

	leaseRecord *leasepb.LeaseRecord
	// incarnation is the nonce of the directory's last restart in which it may have lost entries.
	incarnation uint64

	// began is when this leadership did. Since awake, no two beats were a Gap apart.
	began, awake, lastBeat machine.Instant
	// listensSince is when the other region's silence would have begun, had this leader not slept since.
	listensSince machine.Instant
	// remoteHeard and witnessHeard are when the latest ask that each answered was made.
	remoteHeard, witnessHeard machine.Instant
	witness                   *leasepb.WitnessAnswer
	// witnessStamp is that of the witness's latest answer, even if that only disowned this directory.
	witnessStamp *leasepb.Stamp
	// founding says that this leader found the directory empty, and that the region has had no lease since.
	founding bool
	// hasOlderShards says that some shards are older than their directory, and refounded that some of this region's
	// are. See initialize.go.
	hasOlderShards, refounded bool

	// outstanding is when the other region's leases will surely be over, as far as this region's own
	// grants go and, once it is the survivor, as far as the witness's go.
	outstanding machine.Instant
	// witnessOutstanding is the same for the witness's grants, as of its latest answer.
	witnessOutstanding machine.Instant
	// remoteLength is the length of lease that the other region last asked for.
	remoteLength Length
	// votedTerm is that of the latest takeover that this keeper proposed on a vote.
	votedTerm uint64
	// voteRequested is when the current attempt was first put to the witness.
	voteRequested machine.Instant
	// vouched is when the lease record last took a vouch, or else when this leadership began.
	vouched machine.Instant
	// lastLapsed is the last beat at which the region had no lease, or zero.
	lastLapsed machine.Instant

	// wordProposed is when the takeover on an operator's word that is being committed was proposed, or zero. See requests.go.
	wordProposed machine.Instant

	foundings
	settling
	epochBumping
	wishes
	heardWords
	calendars
	succession
	retirement
	lastRestart
	contact
}

// newKeeper begins a leadership. An earlier leader granted only what was asked before a quorum last
// followed it, so every lease that it gave counts from before now. Nobody knows how long those were.
func newKeeper(c Config, v *view, now machine.Instant) *keeper {
	v.share.earned = 0
	return &keeper{
		config: c, region: v.share.region, share: &v.share, link: &v.link,
		began: now, awake: now, lastBeat: now, listensSince: now,
		outstanding: now.Add(Longest.WaitOut()), remoteLength: Longest, vouched: now,
		settling: settling{settingsChanged: now},
	}
}

// firstLeaseRecord stands in for the document until there is one.
func firstLeaseRecord() *leasepb.LeaseRecord {
	return &leasepb.LeaseRecord{FailoverTerm: &leasepb.FailoverTerm{Term: 1}, Attempt: 1}
}

// observe shows the keeper the lease record as the directory has applied it.
func (k *keeper) observe(now machine.Instant, c *leasepb.LeaseRecord, incarnation uint64) {
	if c.GetFailoverTerm().Follows(k.leaseRecord.GetFailoverTerm()) {
		// The other region may have granted its own lease until just now, as the survivor or without a
		// witness. Only a vote says otherwise.
		if c.GetVoted() && k.votedTerm == c.GetFailoverTerm().GetTerm() {
			k.outstanding = max(k.outstanding, k.witnessOutstanding)
		} else {
			k.outstanding = now.Add(Longest.WaitOut())
		}
	}
	if c.GetAttempt() != k.leaseRecord.GetAttempt() {
		k.voteRequested = 0
	}
	if c != k.leaseRecord && !proto.Equal(c.GetSettings(), k.leaseRecord.GetSettings()) {
		k.settingsChanged = now
	}
	k.observeFounding(now, c)
	k.founding = (k.founding || c.GetIncarnation() == 0) && k.share.expires == 0
	k.leaseRecord, k.incarnation = c, incarnation
	k.share.learn(c.GetFailoverTerm())
	k.share.learnShardsTerm(c.GetShardsTerm())
	k.share.restartEpochBumps = max(k.share.restartEpochBumps, c.GetRestartEpochBumps())
}

// waiting reports whether the directory restarted on unproved disks, and may have forgotten anything.
func (k *keeper) waiting() bool { return k.leaseRecord.GetIncarnation() != k.incarnation }

// current reports whether the lease record is confirmed, and nobody has told of a later failover term.
func (k *keeper) current() bool {
	return !k.waiting() && !k.share.failoverTerm.Outranks(k.leaseRecord.GetFailoverTerm())
}

func (k *keeper) isSurvivor() bool { return k.leaseRecord.GetFailoverTerm().IsSurvivor(k.region) }

// beat runs after a quorum read begun at asked. It extends the lease if the region may do so by itself,
// and returns what to ask of the other region and of the witness.
func (k *keeper) beat(asked, now machine.Instant) *leasepb.Ask {
	if now.Sub(k.lastBeat) >= k.config.Length.Gap() {
		k.awake = now // silence that fell while this process slept says nothing about the others
		k.listensSince = min(max(k.listensSince, k.remoteHeard).Add(now.Sub(k.lastBeat)), now)
	}
	k.lastBeat = now
	if k.hasLapsed(now) {
		k.lastLapsed = now
	}
	if k.share.present(now) {
		k.share.extendUptime(asked, uptimeLasts)
	}
	if k.grantsItself(now) {
		k.share.extend(asked, k.config.Length.lasts())
	}
	ask := &leasepb.Ask{
		LeaseRecord: k.leaseRecord,
		Waiting:     k.waiting(),
		Founding:    k.ownFounding(now),
		WordAge:     k.wordAge(now),
		Seats:       k.seats,
		RemoteEcho:  k.remoteStamp,
		Deaf:        now.Sub(max(k.awake, k.remoteHeard, k.witnessHeard)) >= k.config.Length.Gap(),
		VoteRequest: k.voteRequest(now),
		Echo:        k.witnessEcho(),
		Length:      int64(k.config.Length),
	}
	ask.DeclarationAge, ask.Ordered = k.declarationAge(now), k.isOrderedUnconfirmed(now)
	if ask.GetVoteRequest() != leasepb.VoteRequest_VOTE_REQUEST_NONE && k.voteRequested == 0 {
		k.voteRequested = now
	}
	return ask
}

func (k *keeper) grantsItself(now machine.Instant) bool {
	switch {
	case !k.current() || !k.share.present(now) || k.supplanted() || k.mayReuseEpochs() || k.movedUnseen():
		return false
	case k.isSurvivor() && k.leaseRecord.GetVoted():
		return now.Sub(k.awake) >= listen // the witness holds the vote, so it gives none to the other region
	default:
		// Either there is no witness, or the other region has been down and so cannot ask for its vote.
		return k.twoSites() || k.leaseRecord.GetAlone()
	}
}

// answer runs after a quorum read begun after the other region's ask arrived.
func (k *keeper) answer(now machine.Instant, ask *leasepb.Ask) *leasepb.RegionAnswer {
	theirs := ask.GetLeaseRecord().GetFailoverTerm()
	k.share.learn(theirs)
	k.share.learnShardsTerm(ask.GetLeaseRecord().GetShardsTerm())
	best, freshWord := k.share.failoverTerm, k.hasWordFor(now, ask.GetFounding().GetIncarnation())
	if !k.dealsWith(ask.GetFounding().GetIncarnation()) {
		return &leasepb.RegionAnswer{
			Asked: ask.GetStamp(), FailoverTerm: best, Founding: k.ownFounding(now), Waiting: k.waiting(), WordAge: k.wordAge(now),
			Disowns: true, KnownSeats: slices.Concat(k.leaseRecord.GetRemoteFounding().GetSeats(), k.witnessedSeats()),
			Supplanted: k.supplants(now, ask.GetFounding().GetIncarnation()),
			Retired:    k.hasRetired(ask.GetFounding().GetIncarnation()),
		}
	}
	concedes := k.concedes() && k.remoteIsSole(now) && k.mayGrantShards(now)
	// An asker that has missed a failover term would take the lease for the term it knows, and acknowledge
	// writes that were stranded since.
	granted := concedes && !ask.GetWaiting() && !best.Outranks(theirs)
	k.remoteLength, k.remoteConfirmed = Announced(ask.GetLength()), !ask.GetWaiting()
	k.remoteReservation = k.remoteReservation.Max(ask.GetLeaseRecord().GetReservation())
	k.remoteRecord = ask.GetLeaseRecord()
	if granted {
		// A short lease does not end a longer one that the other region's last leader was given.
		k.outstanding = max(k.outstanding, now.Add(k.remoteLength.WaitOut()))
	}
	var outstanding time.Duration
	if ask.GetWaiting() {
		outstanding = k.outstanding.Sub(now)
	}
	return &leasepb.RegionAnswer{
		Asked: ask.GetStamp(), FailoverTerm: best, Granted: granted, Concedes: concedes,
		OwnOutstanding: int64(outstanding), FreshWord: freshWord, PredecessorsOverIn: k.predecessorsOverIn(now),
		Unsure:      now >= k.share.expires && !k.founding || k.leaseRecord.GetVouched(),
		Reservation: k.leaseRecord.GetReservation(), Established: !k.founding,
		Settings: k.leaseRecord.GetSettings(), InEffectFor: int64(k.inEffectFor(now)),
		Founding: k.ownFounding(now), Waiting: k.waiting(), WordAge: k.wordAge(now), KnownSeats: k.leaseRecord.GetRemoteFounding().GetSeats(),
	}
}

// hearRegion takes the other region's answer to an ask of this boot.
func (k *keeper) hearRegion(now machine.Instant, a *leasepb.RegionAnswer) {
	k.share.learn(a.GetFailoverTerm())
	asked := machine.Instant(a.GetAsked().GetInstant())
	if asked < k.began {
		return
	}
	k.noteContact(asked, a)
	if !k.counts(asked, a) {
		return
	}
	k.noteOverlap(now, a)
	k.noteGranted(now, a.GetOwnOutstanding())
	if asked >= k.remoteHeard {
		k.remoteSettings, k.echoedSeats = a.GetSettings(), a.GetKnownSeats()
		k.remoteWaited = k.remoteWaited || a.GetWaiting()
		k.noteClearance(now, a.PredecessorsOverIn)
		k.noteMemory(a)
		k.remoteCalendar = calendarReading{a.GetUnixMs(), asked, now}
	}
	if k.remoteHeard == 0 || asked.Sub(k.remoteHeard) >= contactTimeout {
		k.remoteSince = asked
	}
	k.remoteHeard, k.remoteUnsure = max(k.remoteHeard, asked), k.remoteUnsure || a.GetUnsure()
	k.remoteEstablished = k.remoteEstablished || a.GetEstablished()
	k.remoteReservation = k.remoteReservation.Max(a.GetReservation())
	if !k.remoteIsSole(now) || !k.mayGrantShards(now) || k.mayReuseEpochs() {
		return
	}
	if a.GetConcedes() {
		k.share.extendUptime(asked, uptimeLasts)
	}
	if a.GetGranted() {
		k.share.extend(asked, k.config.Length.lasts())
	}
}

// hearWitness takes the witness's answer to an ask of this boot.
func (k *keeper) hearWitness(now machine.Instant, a *leasepb.WitnessAnswer) {
	k.share.learn(a.GetFailoverTerm())
	asked := machine.Instant(a.GetAsked().GetInstant())
	if asked < k.began || asked < k.witnessHeard {
		return
	}
	if k.witnessAnswered == 0 {
		k.witnessKnew = k.rulesOutSuccessor(a)
	}
	k.witnessStamp, k.witnessAnswered = a.GetStamp(), asked
	if a.GetDisowns() {
		k.retired = k.retired || a.GetRetired()
		k.witnessDisownedUntil = asked.Add(contactTimeout)
		return
	}
	if a.GetStamp().GetBootId() != k.witness.GetStamp().GetBootId() {
		k.witnessSince = now
	}
	k.witness, k.witnessHeard = a, asked
	k.witnessCalendar = calendarReading{a.GetUnixMs(), asked, now}
	k.witnessOutstanding = max(k.witnessOutstanding, now.Add(time.Duration(a.GetOutstanding())))
	k.noteRetirement()
	k.noteGranted(now, a.GetOwnOutstanding())
	if left := time.Duration(a.GetSecondDirectoryOutstanding()); left > 0 {
		k.secondDirectoryUntil = now.Add(left)
	}
	if a.GetGranted() && k.registered() && !k.supplanted() && !k.mayReuseEpochs() && !k.isUnseen(k.seats) {
		k.share.extend(asked, k.config.Length.lasts())
		k.share.extendUptime(asked, uptimeLasts)
	}
}

// registered reports whether the witness's latest answer came from the boot that the lease record names.
func (k *keeper) registered() bool {
	return k.witness != nil && k.witness.GetStamp().GetBootId() == k.leaseRecord.GetWitness()
}

// hasVote reports whether the witness holds a vote for the current attempt. It does so for as long
// as the lease record names that attempt and that boot, however old the answer is.
func (k *keeper) hasVote() bool {
	return k.registered() && k.witness.GetVoted() && k.witness.GetAttempt() == k.leaseRecord.GetAttempt()
}

// elected reports whether the vote came with a grant. A vote without one only records an operator's word: the other
// region may hold a vote too, and be granting its own lease.
func (k *keeper) elected() bool { return k.hasVote() && k.witness.GetGranted() }

func (k *keeper) witnessUp(now machine.Instant) bool {
	if k.witness == nil && now.Sub(k.began) < contactTimeout {
		return k.share.bulletin.GetWitnessUp() // the last leader's, until there has been time to ask
	}
	return k.registered() && k.witness.GetActive() && now.Sub(k.witnessHeard) < contactTimeout
}

func (k *keeper) bulletin(now machine.Instant) *leasepb.Bulletin {
	return k.foundingNews(now, &leasepb.Bulletin{
		OldLeaseExpired:  !k.waiting() && !k.share.failoverTerm.Follows(k.leaseRecord.GetFailoverTerm()) && k.isSurvivor() && now >= k.outstanding,
		Waiting:          k.waiting(),
		Vouched:          !k.waiting() && k.leaseRecord.GetVouched(),
		WitnessUp:        k.witnessUp(now),
		WitnessAnswers:   k.link.witnessAnswers(now),
		RemoteUp:         k.remoteHeard != 0 && now.Sub(k.remoteHeard) < contactTimeout,
		Absent:           !k.share.present(now),
		LinkCut:          k.linkCut(now),
		MayLackOutage:    k.mayLackOutage(),
		EpochBumpOwed:    k.leaseRecord.GetEpochBumpOwed(),
		Recovery:         k.leaseRecord.GetRecovery(),
		AgreedEpochBumps: k.leaseRecord.GetReservation().GetAgreed(),
		DisksVouchedIn:   k.leaseRecord.GetDisksVouchedIn(),
		OtherGoneIn:      k.leaseRecord.GetOtherGoneIn(),
		Settings:         k.leaseRecord.GetSettings(),
		Overlapped:       now < k.share.overlapUntil,
		WordHeldUp:       k.wordProposed != 0 && now.Sub(k.wordProposed) >= contactTimeout,
	})
}
