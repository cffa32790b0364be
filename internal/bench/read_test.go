package bench

import (
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/oracle"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestATokenReadThatEndsInTheOtherRegionIsRemoteOnlyIfItsOwnerIsDown(t *testing.T) {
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

// The run's first token comes from a read, here of write 5 after a raise. Its second is that of its own write.
func TestOnlyTheFirstTokensOwnWriteMayBeShownUnderAnEarlierEpoch(t *testing.T) {
	first := token{text: "fifth", at: oracle.Position{Epoch: 1_000_001, Seq: 5}}
	own := token{text: "sixth", at: oracle.Position{Epoch: 1_000_001, Seq: 6}}
	for name, c := range map[string]struct {
		after token
		shown *pb.Error
		wrong bool
	}{
		"the same write, before the raise":       {first, &pb.Error{Token: "fifth", Epoch: 1, Seq: 5}, false},
		"a stranded write with the same number":  {first, &pb.Error{Token: "another fifth", Epoch: 1, Seq: 5}, true},
		"an answer with no token":                {first, &pb.Error{Epoch: 1, Seq: 5}, true},
		"an earlier write":                       {first, &pb.Error{Token: "fifth", Epoch: 1, Seq: 4}, true},
		"a later write under the old epoch":      {first, &pb.Error{Token: "fifth", Epoch: 1, Seq: 6}, true},
		"an acknowledged write's epoch is exact": {own, &pb.Error{Token: "sixth", Epoch: 1, Seq: 6}, true},
	} {
		wrong := false
		shop := &tenant{order: oracle.NewOrder(oracle.Start{At: first.at}, false, func(string, ...any) { wrong = true })}
		rd := &read{operation: operation{run: &run{}, tenant: shop}, after: c.after}
		if rd.checkGet(client.Result{Err: c.shown}); wrong != c.wrong {
			t.Errorf("%s: judged wrong is %v", name, wrong)
		}
	}
}
