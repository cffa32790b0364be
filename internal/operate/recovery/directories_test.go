package recovery

import (
	"errors"
	"testing"

	"tidewell.dev/homeport/internal/alarm"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Bugs 1012 and 1421.
func TestASecondDirectoryIsToldFromANodeThatHasOldNews(t *testing.T) {
	empty := &pb.StatusResponse{State: "fenced", History: "b", Waits: []*pb.Wait{{Code: pb.WaitNotFounded, History: "b"}}}
	waiting := []*pb.Wait{{Code: pb.WaitRegionUnconfirmed, History: "a"}}
	disowned, leaderless := []string{alarm.RivalMachines.Sayf("")}, []string{alarm.NoLeader.Sayf("")}
	for name, other := range map[string]struct {
		status *pb.StatusResponse
		want   error
	}{
		"serves":            {&pb.StatusResponse{State: "serving", History: "a"}, ErrTwoDirectories},
		"waits":             {&pb.StatusResponse{State: "fenced", History: "a", Waits: waiting}, ErrTwoDirectories},
		"is disowned":       {&pb.StatusResponse{State: "fenced", History: "a", Alarms: disowned}, ErrTwoDirectories},
		"was disowned":      {&pb.StatusResponse{State: "fenced", History: "a", Alarms: append(leaderless, disowned...)}, nil},
		"has no leader":     {&pb.StatusResponse{State: "fenced", History: "a"}, nil},
		"hears the new one": {&pb.StatusResponse{State: "fenced", History: "a", Waits: empty.Waits}, nil},
	} {
		err := OneDirectory(map[string]*pb.StatusResponse{"one": empty, "other": other.status})
		if !errors.Is(err, other.want) {
			t.Errorf("beside a node that %s, got %v, want %v", name, err, other.want)
		}
	}
}
