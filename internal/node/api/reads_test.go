package api

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/gate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// stuck returns a backend whose reads keep their slots until the test lets go.
func stuck() (backend *script, letGo func()) {
	released, letGo := context.WithCancel(context.Background())
	return answering(func(request *pb.Request) *pb.Response {
		if request.GetGet() != nil {
			<-released.Done()
		}
		return record([]byte("1"))
	}), letGo
}

// occupy gives a read to each slot that reads may have.
func occupy(t *testing.T, s *Server, backend *script) {
	for i := range int64(min(memoryBytes/readBytes, 4*runtime.GOMAXPROCS(0))) {
		exchangeOn(t, s, adminToken, get(1, "occupier"))
		await(func() bool { return backend.submitted.Load() > i })
	}
}

func await(condition func() bool) {
	for !condition() {
		time.Sleep(time.Millisecond)
	}
}

func TestABurstOfReadsIsQueuedAndNotShed(t *testing.T) {
	backend, letGo := stuck()
	s, _ := start(t, backend)
	defer letGo()
	occupy(t, s, backend)
	requests := make([]*pb.Request, limits.BatchRequests)
	for i := range requests {
		requests[i] = get(uint64(i), "acme")
	}
	const batches = 6
	var streams []pb.Homeport_ExchangeClient
	for range batches {
		streams = append(streams, exchangeOn(t, s, tenantToken, requests...))
	}
	await(func() bool { return s.gate.Waiting(gate.Reading) == batches })

	// Neither a write nor an operator's order waits behind them.
	write := &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "k"}}}}}
	for _, request := range []*pb.Request{write, {Body: &pb.Request_Failback{Failback: &pb.FailbackRequest{To: pb.East}}}} {
		if refusal := must(exchangeOn(t, s, adminToken, request).Recv()).Responses[0].GetError(); refusal != nil {
			t.Errorf("%v was refused: %v", request, refusal)
		}
	}
	letGo()
	for _, stream := range streams {
		for answers := 0; answers < len(requests); {
			answers += len(must(stream.Recv()).Responses)
		}
	}
	await(func() bool { return s.memory.Held()+s.operatorMemory.Held() == 0 })
}

func TestReadsWhoseCallersHaveGoneAreDropped(t *testing.T) {
	backend, letGo := stuck()
	s, _ := start(t, backend)
	defer letGo()
	occupy(t, s, backend)
	before, conn := backend.submitted.Load(), dial(t, s)
	hasty := get(1, "acme")
	hasty.TimeoutMs = 1
	timedOut := exchangeOn(t, s, tenantToken, hasty)
	_ = must(pb.NewHomeportClient(conn).Exchange(bearing(t, tenantToken))).Send(&pb.RequestBatch{Requests: []*pb.Request{get(2, "acme")}})
	await(func() bool { return s.gate.Waiting(gate.Reading) == 2 })
	open := openStreams(s)
	conn.Close()
	await(func() bool { return openStreams(s) < open })
	time.Sleep(2 * time.Millisecond)

	letGo()
	if refusal := must(timedOut.Recv()).Responses[0].GetError(); refusal.GetCode() != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("a read whose time was up got %v", refusal)
	}
	if await(func() bool { return s.memory.Held() == 0 }); backend.submitted.Load() != before {
		t.Errorf("%d reads were made for nobody", backend.submitted.Load()-before)
	}
}

func openStreams(s *Server) float64 {
	var metric dto.Metric
	_ = s.meter.streams.Write(&metric)
	return metric.GetGauge().GetValue()
}

func TestOneTenantsLargeReadsDoNotHoldUpItsBatch(t *testing.T) {
	neighbourServed, large, hogReads := make(chan struct{}), record(make([]byte, limits.RecordBytes)), atomic.Int64{}
	s, _ := start(t, answering(func(request *pb.Request) *pb.Response {
		if request.Tenant() == "neighbour" {
			close(neighbourServed)
			return record([]byte("1"))
		}
		if hogReads.Add(1) > 1 {
			select {
			case <-neighbourServed:
			case <-time.After(30 * time.Second):
				t.Error("the neighbour waited for the second large read")
			}
		}
		return large.CloneVT()
	}))
	stream := exchangeOn(t, s, adminToken, get(1, "hog"), get(2, "hog"), get(3, "neighbour"))
	for answers := 0; answers < 3; {
		answers += len(must(stream.Recv()).Responses)
	}
}

func TestASmallReadIsNotRefusedForWantOfRoomForALargeOne(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
	s.memory.Charge(quota.Holding{Account: quota.AccountOf("another", ""), Bytes: memoryBytes - limits.RecordBytes})
	if answer := must(exchangeOn(t, s, tenantToken, get(1, "acme")).Recv()).Responses[0]; answer.GetGet() == nil {
		t.Errorf("got %v", answer)
	}
}

func TestALongPageHoldsUpNoGetOfItsOwnTenant(t *testing.T) {
	lists, release := atomic.Int64{}, make(chan struct{})
	defer close(release)
	s, _ := start(t, answering(func(request *pb.Request) *pb.Response {
		if request.GetList() == nil {
			return record([]byte("1"))
		}
		if lists.Add(1) > 1 {
			<-release
		}
		return record(make([]byte, limits.RecordBytes))
	}))
	list := &pb.Request{Id: 1, Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "acme", Limit: limits.PageItems}}}
	must(exchangeOn(t, s, adminToken, list).Recv())
	stream := exchangeOn(t, s, adminToken, list, get(2, "acme"))
	if answers := must(stream.Recv()).Responses; len(answers) != 1 || answers[0].Id != 2 {
		t.Errorf("it was answered %v", answers)
	}
}

func TestEachReadGetsItsOwnAnswerWhenItsBatchIsSplit(t *testing.T) {
	s, _ := start(t, answering(func(request *pb.Request) *pb.Response {
		return record(append([]byte(request.GetGet().GetKey()+request.GetList().GetPrefix()+" "), make([]byte, bulkyAnswer)...))
	}))
	var requests []*pb.Request
	for id := range uint64(60) {
		request := get(id, fmt.Sprint("tenant-", id%3))
		if request.GetGet().Key = fmt.Sprint(id); id%5 == 4 {
			request.Body = &pb.Request_List{List: &pb.ListRequest{Tenant: "acme", Prefix: fmt.Sprint(id), Limit: limits.PageItems}}
		}
		requests = append(requests, request)
	}
	c := dialFrames(t, s, adminToken)
	c.send(requests...)
	for id, response := range c.answers(t, len(requests)) {
		if key, _, _ := strings.Cut(string(response.GetGet().GetValue()), " "); key != fmt.Sprint(id) {
			t.Errorf("request %d was given the answer to %q", id, key)
		}
	}
}

func TestAnOverloadShedsNoReadThatHasBeenPrefetched(t *testing.T) {
	backend, letGo := stuck()
	s, _ := start(t, backend)
	defer letGo()
	occupy(t, s, backend)
	account, turn := quota.AccountOf("flooder", "acme"), s.gate.NewTurn(t.Context().Done())
	go func() {
		turn.Begin(gate.Reading, account)
		turn.End()
	}()
	await(func() bool { return s.gate.Overloaded(account) })
	// A pause of this test makes a read so old that it is shed in any case.
	for range 100 {
		late := &task{batch: &batch{server: s, arrived: s.now().Add(-2 * shortTimeout)}, account: account}
		if refusal := late.obstacle(); refusal != errNoTime {
			t.Fatalf("a read that had waited long met %v", refusal)
		}
		late.disk.covered = 1
		if late.obstacle() == nil {
			return
		}
	}
	t.Error("a read was shed after its prefetch")
}
