package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ErrNodeAnswers says that a word for the disks would leave out a node that only its neighbours cannot hear.
var ErrNodeAnswers = errors.New("it may have writes that they lack, so no word is safe. Mend their network")

// NoneLeftOut takes a region's status from each of its nodes, by address. It fails if one of the steps would let some of
// them go on without another that has answered.
func NoneLeftOut(steps []Step, statuses map[string]*pb.StatusResponse) error {
	running := map[string]bool{}
	for _, s := range statuses {
		for _, reported := range s.Traffic {
			running[reported.Node] = true
		}
	}
	for _, address := range slices.Sorted(maps.Keys(statuses)) {
		s := statuses[address]
		spared := slices.ContainsFunc(steps, func(step Step) bool { return step.sparesVotersOf == s.Region })
		if !spared || !(Statuses{s.Region: s}).lists(s.Region, pb.WaitVotersMissing) {
			continue
		}
		for _, node := range s.NodesSilent {
			if running[node] {
				return fmt.Errorf("%s runs, but some nodes of its region cannot hear it: %w", node, ErrNodeAnswers)
			}
		}
	}
	return nil
}
