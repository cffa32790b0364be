package lease

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// recoveryLasts is how long a directory's leader acts on a recovery, or on the word that former machines are off.
// It covers the leases that are still to be waited out, and the agreement of an epoch bump.
const recoveryLasts = time.Minute

// OperatorWord is what an operator has said to a directory.
type OperatorWord struct {
	// Recovery says that what the running nodes of both regions have is all that is left, though it may be old.
	Recovery bool
	// Disks says that this region's disks are current, or all that is left.
	Disks bool
	// FormerMachinesOff says that every machine which this region has left is powered off.
	FormerMachinesOff bool
	// Histories are those that the operator saw waiting. With none, the word is for whichever hears it.
	Histories []string
	// Date is when the word was given, by its giver's calendar, or zero.
	Date time.Time
}

func wordOf(r *pb.VouchRequest) OperatorWord {
	w := OperatorWord{
		Recovery:          r.GetFor() == "recovery",
		Disks:             r.GetFor() == "disks",
		FormerMachinesOff: r.GetFormerMachinesOff(),
		Histories:         r.GetHistories(),
	}
	if r.GetUnixMs() != 0 {
		w.Date = time.UnixMilli(r.GetUnixMs())
	}
	return w
}

// HoldsFor reports whether the word is for that history. One that began after the operator looked may be on other
// disks, or have a predecessor that the operator took for the region.
func (w OperatorWord) HoldsFor(history uint64) bool {
	return len(w.Histories) == 0 || slices.Contains(w.Histories, pb.HistoryName(history))
}

// heardWords is what an operator has told this leader of the directory's present history.
type heardWords struct {
	// recovery is the last such word, which came at recoveryAt.
	recovery   OperatorWord
	recoveryAt machine.Instant
	// declaredAt is when the former machines were last declared off, or zero.
	declaredAt machine.Instant
}

func (k *keeper) hear(now machine.Instant, w OperatorWord) {
	if w.FormerMachinesOff {
		k.declaredAt = now
	}
	if w.Recovery && k.waiting() {
		k.recovery, k.recoveryAt = w, now
		k.proposedEpochBumps = 0 // It was counted without the word's date.
	}
}

// forgetOldWords runs before each amendment.
func (k *keeper) forgetOldWords(now machine.Instant) {
	if !k.hasRecoveryWord(now) {
		k.recoveryAt = 0
	}
	if now.Sub(k.declaredAt) >= recoveryLasts || k.retiredAfter(k.declaredAt) {
		k.declaredAt = 0
	}
}

func (k *keeper) hasRecoveryWord(now machine.Instant) bool {
	return k.recoveryAt != 0 && now.Sub(k.recoveryAt) < recoveryLasts
}

// Hear takes an operator's word for the "region", for the machines that were "replaced", for the "credentials",
// for a "recovery", or that the other region is "gone". Call it at the directory's leader.
func (s *Service) Hear(r *pb.VouchRequest, done func(*pb.Error)) {
	l, word := s.leadership(), wordOf(r)
	if l == nil {
		done(notLeading())
		return
	}
	if refusal := l.keeper.refusesUnfounded(); refusal != nil {
		done(refusal)
		return
	}
	if word.Recovery {
		// The calendar is at that date already, so the Period need not count from when a shard asks for its raise.
		s.view.share.pace.see(generation.OfDate(r.GetUnixMs()), s.m.Now())
	}
	if !word.HoldsFor(l.keeper.incarnation) {
		done(l.keeper.refuseWordForOthers(r.GetFor()))
		return
	}
	l.keeper.hear(s.m.Now(), word)
	switch r.GetFor() {
	case "region":
		l.keeper.vouchUnixMs = r.GetUnixMs()
		s.Vouch(done)
	case "replaced":
		s.VouchReplaced(done)
	case "gone":
		l.vouchGone(done)
	case "credentials":
		s.directory.RecordCredentialsWhole(answerOnceRecorded(done))
	default:
		l.beat()
		done(nil)
	}
}

// refuseWordForOthers answers a word that does not name this history. Most kinds may be for shards alone.
func (k *keeper) refuseWordForOthers(kind string) *pb.Error {
	if !slices.Contains([]string{"region", "replaced", "credentials", "gone"}, kind) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_CONFLICT, "the word does not name the present history of %s's directory, "+
		"which is %s; look at the status again", k.region.Name(), pb.HistoryName(k.incarnation))
}

// Overhear keeps a word for the "disks", for a "recovery" or for the machines that were "replaced", in case this node
// comes to lead the directory. Call it on the loop of every node. The first of those may be what lets the directory
// elect a leader, and so reaches that only in this way.
func (s *Service) Overhear(r *pb.VouchRequest) {
	l := s.leadership()
	s.publish() // A leader's history may be news.
	w := overheardWord{wordOf(r), s.m.Now(), s.History(), s.view.share.failoverTerm.GetTerm()}
	s.overheard = slices.DeleteFunc(s.overheard, func(old overheardWord) bool { return old.expired(w.at) })
	s.overheard = append(s.overheard, w)
	if l != nil && w.Disks {
		l.keeper.recall(w.at, w)
		l.advance()
	}
}

// overheardWord has the directory's history and the failover term, as the node knew them when the word came.
type overheardWord struct {
	OperatorWord
	at            machine.Instant
	history, term uint64
}

func (w overheardWord) expired(now machine.Instant) bool { return now.Sub(w.at) >= recoveryLasts }

// recall takes such a word. A history that has begun since may be on other disks, and gets only what lets it begin.
func (k *keeper) recall(now machine.Instant, w overheardWord) {
	justGiven := w.Disks && now.Sub(w.at) < WordLasts
	if justGiven && w.HoldsFor(w.history) {
		k.followsDisksVouch = true
	}
	stands := w.history == k.incarnation && !w.expired(now) && (w.Disks || k.refusesUnfounded() == nil)
	if !w.HoldsFor(k.incarnation) || !stands && !justGiven {
		return
	}
	k.hear(w.at, w.OperatorWord)
	if stands && w.Disks {
		k.hearOfDisks(w.term)
	}
}
