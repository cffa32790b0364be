package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// awaitRegion repeats a request until the region answers it at the first attempt.
func awaitRegion(t *testing.T, c *client.Client, request *pb.Request, want pb.Region) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		result := send(c, client.Call{Request: request})
		if result.Err == nil && result.Region == want && result.Attempts == 1 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%v never went straight to %v: %v", request, want, result)
		}
	}
}

func TestReadsStayAwayFromARegionUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	east, west := stage(t, echo), stage(t, echo)
	c := connect(t, east, west)
	for _, a := range east {
		a.catchingUp.Store(true)
	}
	awaitRegion(t, c, read("k"), pb.West)
	if result := send(c, client.Call{Request: write()}); result.Region != pb.East {
		t.Errorf("a write left a region that can take it: %v", result)
	}
	for _, a := range east {
		a.catchingUp.Store(false)
	}
	awaitRegion(t, c, read("k"), pb.East)
}

func TestCallsStayAwayFromARegionWithoutALease(t *testing.T) {
	t.Parallel()
	east, west := stage(t, echo), stage(t, echo)
	c := connect(t, east, west)
	for _, a := range east {
		a.leaseless.Store(true)
	}
	awaitRegion(t, c, write(), pb.West)
	awaitRegion(t, c, read("k"), pb.West)

	// With no better place to go, a call stays at home.
	for _, a := range west {
		a.leaseless.Store(true)
	}
	awaitRegion(t, c, read("k"), pb.East)
}

func TestWritesThatWaitForATakeoverDoNotKeepAsking(t *testing.T) {
	t.Parallel()
	const writes, scouts = 2000, 20
	east, west := stage(t, echo), stage(t, echo)
	c := connect(t, east, west)
	var refusals atomic.Int64
	var takenOver atomic.Bool
	scouted := make(chan struct{})
	for i := range east {
		east[i].stop()
		west[i].play(func(r *pb.Request) *pb.Response {
			if takenOver.Load() || r.GetCommit() == nil {
				return echo(r)
			}
			if refusals.Add(1) == writes+scouts {
				close(scouted)
			}
			return refusing(pb.Code_CODE_OWNER_UNREACHABLE)(r)
		})
	}
	awaitRegion(t, c, read("k"), pb.West)

	var wait sync.WaitGroup
	wait.Add(writes)
	began := time.Now()
	for range writes {
		c.Send(client.Call{Request: write(), Timeout: time.Minute, Done: func(r client.Result) {
			defer wait.Done()
			if r.Err != nil {
				t.Errorf("a write that waited ended as %v", r)
			}
		}})
	}
	<-scouted
	time.Sleep(time.Second)
	takenOver.Store(true)
	// A slow machine only lengthens the fault, and with it the allowance for scouts.
	if asked, allowed := refusals.Load(), writes+20*int64(time.Since(began).Seconds()+1); asked > allowed {
		t.Errorf("%d writes were refused %d times", writes, asked)
	}
	wait.Wait()
}

func TestAWaitingWriteEndsWithItsRefusal(t *testing.T) {
	t.Parallel()
	east := stage(t, refusing(pb.Code_CODE_FENCED))
	c := connect(t, east, nil)
	result := send(c, client.Call{Request: write(), Timeout: time.Second})
	if result.Err.GetCode() != pb.Code_CODE_FENCED {
		t.Errorf("a write that ran out of time gave %v", result)
	}

	ended := make(chan client.Result, 1)
	seen(east...)
	c.Send(client.Call{Request: write(), Timeout: time.Hour, Done: func(r client.Result) { ended <- r }})
	for len(seen(east...)) == 0 {
		time.Sleep(time.Millisecond)
	}
	c.Close()
	if result := <-ended; result.Err == nil {
		t.Errorf("a write that was waiting at Close gave %v", result)
	}
}

// awaitReader repeats a read until one of the actors has seen it.
func awaitReader(t *testing.T, c *client.Client, actors ...*actor) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); len(seen(actors...)) == 0; time.Sleep(time.Millisecond) {
		if send(c, client.Call{Request: read("k")}); time.Now().After(deadline) {
			t.Fatal("no read reached the node")
		}
	}
}

func TestReadsStayAwayFromAReplicaThatIsBehind(t *testing.T) {
	t.Parallel()
	east := stage(t, echo)
	east[1].behind.Store(true)
	c := connect(t, east, nil)
	awaitReader(t, c, east[1]) // Its first answer tells the client.
	spared := 0
	for deadline := time.Now().Add(time.Minute); spared < 200 && time.Now().Before(deadline); spared++ {
		// A stall of this machine can make the others seem silent, and then any replica will do.
		if send(c, client.Call{Request: read("k")}); len(seen(east[1])) > 0 {
			spared = 0
		}
	}
	if spared < 200 {
		t.Error("reads kept going to a replica that is behind")
	}
	east[1].behind.Store(false)
	awaitReader(t, c, east[1])
}

func TestAQuestionForTheOtherRegionIsNotSentThereToBeAskedBack(t *testing.T) {
	east, west := stage(t, echo), stage(t, echo)
	c := connect(t, east, west)
	for _, a := range east {
		a.stop()
	}
	seen(west...)
	question := &pb.Request{Far: true, Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	if result := send(c, client.Call{Request: question, Timeout: 500 * time.Millisecond}); result.Err == nil || len(seen(west...)) > 0 {
		t.Errorf("West was asked for its other region's status: %v", result)
	}
}

// A backup or a restore that reaches East through a gateway must not be given West's copy for East's latest.
func TestALatestReadIsNotAnsweredByTheOtherRegion(t *testing.T) {
	east, west := stage(t, refusing(pb.Code_CODE_UNAVAILABLE)), stage(t, echo)
	c := connect(t, east, west)
	for _, question := range []*pb.Request{
		{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "acme", Latest: true}}},
		{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Latest: true}}},
	} {
		if result := send(c, client.Call{Request: question, Timeout: 500 * time.Millisecond}); result.Err == nil || len(seen(west...)) > 0 {
			t.Errorf("West was asked for East's latest: %v", question)
		}
	}
}
