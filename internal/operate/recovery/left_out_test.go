package recovery

import (
	"errors"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestNoWordIsGivenForANodeThatOnlyItsNeighboursCannotHear(t *testing.T) {
	waiting := &pb.StatusResponse{
		Region: pb.East, Waits: []*pb.Wait{{Code: pb.WaitVotersMissing}}, NodesSilent: []string{"east-0"},
		Traffic: []*pb.NodeTraffic{{Node: "east-1"}, {Node: "east-2"}},
	}
	alone := &pb.StatusResponse{
		Region: pb.East, NodesSilent: []string{"east-1", "east-2"}, Traffic: []*pb.NodeTraffic{{Node: "east-0"}},
	}
	for name, c := range map[string]struct {
		spared   pb.Region
		statuses map[string]*pb.StatusResponse
		want     error
	}{
		"it answers":                 {pb.East, map[string]*pb.StatusResponse{"a": alone, "b": waiting}, ErrNodeAnswers},
		"it is dead":                 {pb.East, map[string]*pb.StatusResponse{"b": waiting}, nil},
		"the word is for the others": {pb.West, map[string]*pb.StatusResponse{"a": alone, "b": waiting}, nil},
	} {
		if err := NoneLeftOut([]Step{planner{}.spareVoters(c.spared)}, c.statuses); !errors.Is(err, c.want) {
			t.Errorf("if %s: got %v, want %v", name, err, c.want)
		}
	}
}
