package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// refusingAtFirst refuses so many requests, and then answers.
func refusingAtFirst(times int32, code pb.Code, answer *pb.Response) func(*pb.Request) *pb.Response {
	var asked atomic.Int32
	return func(r *pb.Request) *pb.Response {
		if asked.Add(1) <= times {
			return refusing(code)(r)
		}
		return answer.CloneVT()
	}
}

func TestARepeatedPollWaitsOnlyForWhatIsLeft(t *testing.T) {
	east := stage(t, refusingAtFirst(1, pb.Code_CODE_UNAVAILABLE, &pb.Response{Body: &pb.Response_ReadLog{ReadLog: &pb.ReadLogResponse{}}}))
	c := open(t, client.Config{East: []string{east[0].address}, Token: adminToken})
	const waitMs = 30_000
	if _, err := c.ReadLog(t.Context(), &pb.ReadLogRequest{Origin: pb.East, WaitMs: waitMs}); err != nil {
		t.Fatal(err)
	}
	if polls := seen(east...); len(polls) != 2 || min(polls[0].Wait(), polls[1].Wait()) >= waitMs*time.Millisecond {
		t.Errorf("the nodes were sent %v", polls)
	}
}

func TestAGatewayHoldsAReplayUntilItsTenantHasAnOwner(t *testing.T) {
	west := stage(t, refusingAtFirst(3, pb.Code_CODE_OWNER_UNREACHABLE, &pb.Response{Body: &pb.Response_Resolved{Resolved: &pb.StrandedWrite{}}}))
	c := open(t, client.Config{West: []string{west[0].address}, Gateway: true})
	replay := &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: "dAAx"}}}
	if result := send(c, client.Call{Request: replay, Token: adminToken, Timeout: time.Minute}); result.Err != nil {
		t.Error(result.Err)
	}
}

// A gateway's client for large requests may have served none when the only node that it was given dies.
func TestAGatewaysSecondClientFindsTheNodesOnceTheFirstHasBeenServed(t *testing.T) {
	east := stage(t, echo)
	config := client.Config{East: []string{east[2].address}, Gateway: true}
	first := open(t, config)
	config.Beside = first
	second := open(t, config)
	if result := send(first, client.Call{Request: write(), Token: adminToken, Timeout: time.Minute}); result.Err != nil {
		t.Fatal(result.Err)
	}
	for began := time.Now(); second.Answering(pb.East) < len(east); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("it knows %d nodes", second.Answering(pb.East))
		}
	}
}

func TestAReadWaitsForTheClientsOwnReplay(t *testing.T) {
	east := stage(t, echo)
	c := connect(t, east, nil)
	for _, a := range east {
		a.play(func(r *pb.Request) *pb.Response {
			if r.GetResolve() == nil {
				return echo(r)
			}
			return &pb.Response{Body: &pb.Response_Resolved{Resolved: &pb.StrandedWrite{Tenant: "t", Made: saved("replay", 2, 1).GetCommit()}}}
		})
	}
	if _, err := c.Replay(t.Context(), "dAAx", false); err != nil {
		t.Fatal(err)
	}
	seen(east...)
	if _, err := c.Get(t.Context(), "t", "k"); err != nil || seen(east...)[0].Token() != "replay" {
		t.Errorf("the read did not carry the replay's token: %v", err)
	}
}

func TestTheSurvivorsRefusalOfATokenStandsIfTheDeposedRegionCannotJudgeIt(t *testing.T) {
	east, west := stage(t, refusing(pb.Code_CODE_UNAVAILABLE)), stage(t, refusing(pb.Code_CODE_UNAUTHENTICATED))
	for _, a := range east {
		a.leaseless.Store(true)
	}
	c := open(t, client.Config{East: []string{east[0].address}, West: []string{west[0].address}, Token: adminToken})
	if _, err := c.Get(t.Context(), "acme", "k"); client.Code(err) != pb.Code_CODE_UNAUTHENTICATED {
		t.Errorf("the read gave %v", err)
	}
}

func TestAnAttemptThatRanOutOfTimeHidesNoCause(t *testing.T) {
	t.Parallel()
	var attempts atomic.Int64
	east := stage(t, func(r *pb.Request) *pb.Response {
		if r.GetInit() != nil && attempts.Add(1) == 1 {
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a founder is missing").Response()
		}
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, pb.OutOfTime).Response()
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := connect(t, east, nil).Init(ctx); err == nil || strings.Contains(err.Error(), pb.OutOfTime) {
		t.Errorf("after %d attempts the error is %v", attempts.Load(), err)
	}
}

func TestLossesAreClearedInWestWhileEastIsFenced(t *testing.T) {
	east, west := stage(t, refusing(pb.Code_CODE_FENCED)), stage(t, echo)
	if err := connect(t, east, west).ClearLosses(t.Context(), "a loss"); err != nil || len(seen(west...)) != 1 {
		t.Errorf("it gave %v", err)
	}
}
