package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// West has taken over, and stranded the client's first write. East's door, like a gateway, has West answer for the second
// write. It answers for the first from East, which has not heard of the takeover.
func TestOnlyTheRegionThatAnsweredAReadSaysThatAnEarlierWriteIsInForce(t *testing.T) {
	for name, reachesWest := range map[string]bool{"with an address in West": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			survivor := func(r *pb.Request) *pb.Response {
				if r.GetGet().GetAfter() == "stranded" {
					return refusing(pb.Code_CODE_STRANDED)(r)
				}
				return refusing(pb.Code_CODE_NOT_FOUND)(r)
			}
			detour := func(r *pb.Request) *pb.Response {
				response := survivor(r)
				response.AnsweredBy = pb.West
				return response
			}
			east, west := stage(t, echo), []*actor(nil)
			if reachesWest {
				west = stage(t, survivor)
			}
			c := connect(t, east, west)
			play := func(script func(*pb.Request) *pb.Response) {
				for _, a := range east {
					a.play(script)
				}
			}
			for epoch, token := range []string{"stranded", "later"} {
				play(func(*pb.Request) *pb.Response { return saved(token, uint64(epoch+1), 1) })
				if _, err := c.In(pb.East).Put(t.Context(), "acme", token, []byte("1")); err != nil {
					t.Fatal(err)
				}
			}
			play(func(r *pb.Request) *pb.Response {
				if r.GetGet().GetAfter() == "stranded" {
					return echo(r)
				}
				return detour(r)
			})
			if !reachesWest {
				soon, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if _, err := c.Get(soon, "acme", "stranded"); client.Code(err) != pb.Code_CODE_UNAVAILABLE {
					t.Fatalf("with only East's word for its write, the read gave %v", err)
				}
				time.AfterFunc(300*time.Millisecond, func() { play(detour) }) // The next read must last until then.
			}
			_, err := c.Get(t.Context(), "acme", "stranded")
			if !errors.Is(err, client.ErrStranded) {
				t.Fatalf("the read of a stranded write gave %v", err)
			}
		})
	}
}

// East answers a read, and then cannot be asked about the client's earlier write. West serves all along.
func TestAReadBeginsAgainIfItsRegionCannotBeAskedAboutAnEarlierWrite(t *testing.T) {
	for name, failing := range map[string]func(*pb.Request) *pb.Response{
		"it is unavailable":              refusing(pb.Code_CODE_UNAVAILABLE),
		"a gateway has no address there": refusing(pb.Code_CODE_INVALID),
		"a gateway holds the question":   func(*pb.Request) *pb.Response { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			east := stage(t, echo)
			c := connect(t, east, stage(t, echo))
			var failed atomic.Bool
			for _, a := range east {
				a.play(func(r *pb.Request) *pb.Response {
					switch {
					case r.GetCommit() != nil:
						return saved("later", 2, 1)
					case r.Token() == "token":
						failed.Store(true)
						return failing(r)
					case failed.Load():
						return refusing(pb.Code_CODE_UNAVAILABLE)(r)
					}
					return echo(r)
				})
			}
			for _, region := range []pb.Region{pb.West, pb.East} {
				if _, err := c.In(region).Put(t.Context(), "acme", "k", []byte("1")); err != nil {
					t.Fatal(err)
				}
			}
			if _, err := c.Get(t.Context(), "acme", "k"); err != nil {
				t.Errorf("the read gave %v", err)
			}
		})
	}
}
