package lease

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// waitDetails has the text of each wait of a directory. Its arguments are this region and the other.
var waitDetails = map[string]string{
	pb.WaitNotFounded: "%[1]s takes no writes, because its disks are empty, and %[2]s has shown it no cluster. " +
		"Start the nodes on their own disks, or mend the link",
	pb.WaitRegionUnconfirmed: "%[1]s takes no writes, because it cannot tell what %[2]s did while it was away. " +
		"Mend the link, or start %[2]s",
	pb.WaitBothForgot: "%[1]s takes no writes, because it restarted on disks that may be old, and %[2]s has no lease, " +
		"and so cannot confirm it. Start every machine that may have later data",
	pb.WaitPredecessorMayRun: "%[1]s may still be writing on other machines, whose lease %[2]s cannot wait out. " +
		"If it has left any, power them off. If it or %[2]s cannot reach the other or the witness, mend that",
}

// History returns that of this region's directory, as far as this node has heard. Safe from any goroutine.
func (s *Service) History() uint64 { return s.Founding() }

// Waits returns what the directory needs an operator for. Only its leader tells. Call it on the loop.
func (s *Service) Waits() (waits []*pb.Wait) {
	l := s.leadership()
	if l == nil {
		return nil
	}
	k := l.keeper
	for _, code := range k.waits(s.m.Now()) {
		detail := fmt.Sprintf(waitDetails[code], k.region.Name(), k.region.Other().Name())
		waits = append(waits, &pb.Wait{Code: code, History: pb.HistoryName(k.incarnation), Detail: detail})
	}
	return waits
}

// contact is the other region's latest answer, whether or not the two deal with each other. Only the status goes by it.
type contact struct {
	lastAnswer *leasepb.RegionAnswer
	// lastAnswered is when that was asked for. Its founding has answered without a break from answeredSince.
	lastAnswered, answeredSince machine.Instant
}

func (k *keeper) noteContact(asked machine.Instant, a *leasepb.RegionAnswer) {
	history := a.GetFounding().GetIncarnation()
	namedAnswers := k.namedHeard != 0 && asked.Sub(k.namedHeard) < contactTimeout
	if asked < k.lastAnswered || !k.dealsWith(history) && namedAnswers {
		return
	}
	if history != k.lastAnswer.GetFounding().GetIncarnation() || asked.Sub(k.lastAnswered) >= contactTimeout {
		k.answeredSince = asked
	}
	k.lastAnswer, k.lastAnswered = a, asked
}

// waits lists nothing in the first moments of a contact or of a silence, in which most waits end by themselves.
func (k *keeper) waits(now machine.Instant) []string {
	switch alone := now.Sub(max(k.awake, k.lastAnswered)) >= contactTimeout; {
	case k.unfounded(), alone && k.empty():
		return []string{pb.WaitNotFounded}
	case alone:
		return k.waitsAlone(now)
	case k.lastAnswered.Sub(k.answeredSince) >= contactTimeout:
		return k.waitsInContact(now)
	default:
		return nil
	}
}

func (k *keeper) waitsAlone(now machine.Instant) (codes []string) {
	fenced := now >= k.share.expires && (k.supplanted() || k.movedUnseen() || now < k.witnessDisownedUntil)
	if k.waiting() || !k.share.present(now) || fenced || k.mayReuseEpochs() {
		codes = append(codes, pb.WaitRegionUnconfirmed)
	}
	if k.mayHavePredecessor(now) {
		codes = append(codes, pb.WaitPredecessorMayRun)
	}
	return codes
}

func (k *keeper) waitsInContact(now machine.Instant) (codes []string) {
	if k.waiting() && !k.mayBeConfirmed() && !k.lastAnswer.GetFounding().GetLeased() {
		codes = append(codes, pb.WaitBothForgot)
	}
	newcomer := !k.dealsWith(k.lastAnswer.GetFounding().GetIncarnation())
	if k.lastAnswer.GetNeedsDeclaration() || newcomer && k.mayHaveSuccessor() {
		codes = append(codes, pb.WaitPredecessorMayRun)
	}
	return codes
}
