package gateway

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestADigestIsWaitedForAsLongAsAtANodeAndRetriedNoLongerThanTheRest(t *testing.T) {
	digest := &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}}
	if timeout := timeoutOf(digest); timeout < limits.DigestWait {
		t.Errorf("a digest is cut off after %v, and a node gives it %v", timeout, limits.DigestWait)
	}
	if expiry := expiryOf(digest); expiry.IsZero() || time.Until(expiry) > limits.GatewayHold {
		t.Errorf("attempts at a digest may start until %v", expiry)
	}
}
