package bench

import (
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/oracle"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestATokenReadThatEndsInTheOtherRegionIsFarOnlyIfItsOwnerIsDown(t *testing.T) {
	serving := &pb.StatusResponse{State: "serving"}
	for name, c := range map[string]struct {
		east, west *pb.StatusResponse
		want       pb.Region
	}{
		"in a cut": {serving, serving, pb.East},
		"dead":     {nil, serving, pb.West},
		"deposed":  {serving, &pb.StatusResponse{State: "serving", Deposed: pb.East}, pb.West},
	} {
		r := &run{}
		r.statuses[pb.East].Store(c.east)
		r.statuses[pb.West].Store(c.west)
		rd := &read{operation: operation{run: r, region: pb.East}, after: token{text: "east's", at: oracle.Position{Epoch: 1, Seq: 1}}}
		for _, attempts := range []int{1, 4} {
			result := client.Result{Err: pb.Errorf(pb.Code_CODE_NOT_CAUGHT_UP, "behind"), Region: pb.West, Attempts: attempts}
			if got := rd.countsIn(result); got != c.want {
				t.Errorf("with East %s, after %d attempts it counts in %s", name, attempts, got.Name())
			}
		}
	}
}
