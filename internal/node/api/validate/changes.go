package validate

import (
	"cmp"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func validChanges(r *pb.ChangesRequest) *pb.Error {
	return cmp.Or(
		validName("tenant", cmp.Or(r.GetTenant(), "any")),
		That(r.Partition < max(r.Partitions, 1), "partition counts from zero, and must be less than partitions"),
		That(len(r.Cursor) <= limits.FeedCursorBytes, "the cursor is longer than any that the feed gives"),
		validPage("", r.Limit),
		validWait("", &r.WaitMs),
	)
}

func onlyForNodes() *pb.Error {
	return Invalid("only nodes ask one shard for its changes; send changes")
}
