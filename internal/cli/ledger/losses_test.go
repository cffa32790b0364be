package ledger

import (
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestALossIsOpenWhileEitherRegionListsItSo(t *testing.T) {
	var open []string
	for _, loss := range allLosses([]session.Answer[[]*pb.Loss]{
		{Region: pb.East, Value: []*pb.Loss{{Id: "both"}, {Id: "cleared in east", Cleared: true}, {Id: "cleared", Cleared: true}}},
		{Region: pb.West, Value: []*pb.Loss{{Id: "both"}, {Id: "cleared in east"}, {Id: "cleared", Cleared: true}, {Id: "only in west"}}},
	}) {
		if !loss.Cleared {
			open = append(open, loss.Id)
		}
	}
	if want := []string{"both", "cleared in east", "only in west"}; !slices.Equal(open, want) {
		t.Fatalf("open: %q, want %q", open, want)
	}
}
