package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A request tells the node for how long its caller will wait.
func TestADigestIsWaitedForAsLongAsANodeMayTake(t *testing.T) {
	east := stage(t, func(*pb.Request) *pb.Response {
		return &pb.Response{Body: &pb.Response_Digest{Digest: &pb.DigestResponse{}}}
	})
	if _, err := connect(t, east, nil).Digest(context.Background(), &pb.DigestRequest{}); err != nil {
		t.Fatal(err)
	}
	requests := seen(east...)
	digest := requests[slices.IndexFunc(requests, func(r *pb.Request) bool { return r.GetDigest() != nil })]
	if waits := time.Duration(digest.TimeoutMs) * time.Millisecond; waits < limits.DigestWait {
		t.Errorf("the client waits %v, and a node may take %v", waits, limits.DigestWait)
	}
}
