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

func TestAPageThatIsOnItsWayIsNotGivenUpWhenRetriesEnd(t *testing.T) {
	page := &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "acme", WaitMs: 1000}}}
	const readers, bytesPerSecond = 32, 2 << 20
	if timeout := timeoutOf(page); timeout < readers*limits.PageBytes/bytesPerSecond*time.Second {
		t.Errorf("a page behind those of %d readers on a narrow line is cut off after %v", readers, timeout)
	}
	if expiry := expiryOf(page); expiry.IsZero() || time.Until(expiry) > limits.GatewayHold+page.Wait() {
		t.Errorf("attempts at a page may start until %v", expiry)
	}
}

func TestOnlyTheCallThatIsPinnedMeetsTheOtherRegionsRefusalOfAToken(t *testing.T) {
	u := &upstream{region: pb.East}
	for onlyIn, want := range map[pb.Region]bool{0: true, pb.East: true, pb.West: false} {
		if got := u.disownsToken(errUnknownToken, onlyIn); got != want {
			t.Errorf("after a call that was pinned to %v, that the token is forgotten is %v", onlyIn, got)
		}
	}
}
