package lease

import (
	"fmt"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// waitDetails has the text of each wait of a directory. Its arguments are this region and the other.
var waitDetails = map[string]string{
	pb.WaitRegionUnconfirmed: "%[1]s takes no writes, since it cannot tell what %[2]s has done while it was down",
	pb.WaitBothForgot:        "%[1]s restarted on disks that may be old, and %[2]s has no lease, so cannot confirm it",
	pb.WaitPredecessorMayRun: "%[1]s may still be writing on other machines, and %[2]s cannot wait out their lease",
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

func (k *keeper) waits(now machine.Instant) (codes []string) {
	silent := now.Sub(max(k.awake, k.remoteHeard, k.answererAsked)) >= contactTimeout
	if silent && (k.waiting() || !k.share.present(now)) {
		codes = append(codes, pb.WaitRegionUnconfirmed)
	}
	return codes
}
