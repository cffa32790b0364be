package client_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

func holding(*pb.Request) *pb.Response { return nil }

// East says throughout that it has its lease, as it does if only one of its cells is broken.
func TestAWriteGoesAroundNodesThatAnswerOnlyPings(t *testing.T) {
	for _, dead := range []int{0, 2} {
		east, west := stage(t, echo), stage(t, echo)
		c := connect(t, east, west)
		for _, a := range east {
			a.play(holding)
		}
		for _, a := range east[1:][:dead] {
			a.stop()
		}
		if result := send(c, client.Call{Request: write()}); result.Err != nil || result.Region != pb.West {
			t.Fatalf("with %d dead: %+v", dead, result)
		}
		attempts := seen(append(east, west...)...)
		first, last := attempts[0].GetCommit(), attempts[len(attempts)-1].GetCommit()
		if first.GetIdempotencyKey() != last.GetIdempotencyKey() {
			t.Errorf("%v was repeated as %v", first, last)
		}
		for tries := 0; send(c, client.Call{Request: write()}).Attempts > 1; tries++ {
			if tries == 5 {
				t.Fatal("later writes still go to East first")
			}
		}
	}
}

func TestWritesReturnToAShardThatHadStalled(t *testing.T) {
	east, west := stage(t, echo), stage(t, echo)
	c := connect(t, east, west)
	east[0].play(holding)
	send(c, client.Call{Request: write()})
	east[0].play(echo)
	harness.Eventually(t, "East takes a write", func() error {
		if result := send(c, client.Call{Request: write()}); result.Region != pb.East {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
}

func TestAShardIsNotAvoidedForAWriteThatTheOtherRegionCouldNotServeEither(t *testing.T) {
	east, west := stage(t, echo), stage(t, holding)
	c := connect(t, east, west)
	east[0].play(holding)
	if result := send(c, client.Call{Request: write(), Timeout: 2 * time.Second}); result.Err == nil {
		t.Fatalf("%+v", result)
	}
	east[0].play(echo)
	if result := send(c, client.Call{Request: write()}); result.Region != pb.East || result.Attempts != 1 {
		t.Errorf("%+v", result)
	}
}
