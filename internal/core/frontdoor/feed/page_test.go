package feed

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A cursor keeps the two flags apart, so a place can come with both. No other place could ever walk either.
func TestAStalePlaceDoesNotWaitForItsOwnBacklog(t *testing.T) {
	stale, other := &pb.FeedPlace{At: &pb.LogOffsets{}, Stale: true, Backlog: true}, &pb.FeedPlace{At: &pb.LogOffsets{}}
	page := &feedPage{cursor: &feedCursor{places: []*pb.FeedPlace{stale, other}}}
	if !page.mayWalk(stale) {
		t.Error("it waits for a backlog that only its own walk can end")
	}
	if other.Backlog = true; page.mayWalk(stale) {
		t.Error("it walks while another shard's log has a backlog")
	}
}
