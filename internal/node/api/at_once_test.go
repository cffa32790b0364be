package api

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/gate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// shortOfMemory leaves a server too little to answer at once, and enough to admit a few hundred reads.
func shortOfMemory(s *Server) {
	s.memory.Charge(quota.Holding{Account: quota.AccountOf("another", ""), Bytes: memoryBytes/4 + 1})
}

func TestAReadThatIsAnsweredAtOnceHoldsNoMemory(t *testing.T) {
	var s *Server
	var held atomic.Int64
	s, _ = start(t, answering(func(*pb.Request) *pb.Response {
		held.Store(int64(s.memory.Held()))
		return record([]byte("1"))
	}))
	c, homeport := dialFrames(t, s, tenantToken), pb.NewHomeportClient(dial(t, s))
	// A read that finds its turn used up is admitted, and on a busy machine any may.
	for _, read := range []func(){
		func() { c.send(get(1, "acme")); c.answers(t, 1) },
		func() { must(homeport.Get(bearing(t, tenantToken), get(1, "acme").GetGet())) },
	} {
		held.Store(1)
		for tries := 0; held.Load() > 0; tries++ {
			if read(); tries == 100 {
				t.Fatalf("%d bytes were held", held.Load())
			}
		}
	}
}

// drawRead returns one that is right, or is wrong in one way.
func drawRead(random *rand.Rand, id uint64) *pb.Request {
	request := get(id, "acme")
	request.GetGet().Key = fmt.Sprint("k", random.IntN(5))
	switch random.IntN(12) {
	case 0:
		request.GetGet().Tenant = "other"
	case 1:
		request.GetGet().Key = ".."
	case 2:
		request.GetGet().After = new("")
	case 3:
		request.OnlyIn = pb.West
	case 4:
		request.Bearer = adminToken
	case 5:
		request.Scope = &pb.TenantScope{Creation: 7}
	case 6:
		request.GetGet().ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 100, protowire.VarintType), 1))
	case 7:
		request.Body = &pb.Request_List{List: &pb.ListRequest{Tenant: "acme", Limit: uint32(random.IntN(2 * limits.PageItems))}}
	case 8:
		request.Far = true
	}
	return request
}

func TestAReadGetsTheSameAnswerAndCountWhetherOrNotItIsAdmitted(t *testing.T) {
	const count = 300
	outcome := func(prepare func(*Server)) (answers map[uint64]*pb.Response, counted string) {
		s, _ := start(t, answering(func(request *pb.Request) *pb.Response {
			switch request.GetGet().GetKey() {
			case "k0":
				return pb.Errorf(pb.Code_CODE_NOT_FOUND, "on cue").Response()
			case "k1":
				return record(make([]byte, bulkyAnswer))
			}
			request.Id = 0
			return record(must(request.MarshalVT())) // which shows the scope that the backend was given
		}))
		prepare(s)
		random, c := rand.New(rand.NewPCG(1, 1)), dialFrames(t, s, tenantToken)
		answers = map[uint64]*pb.Response{}
		for len(answers) < count {
			requests := make([]*pb.Request, 1+random.IntN(50))
			for i := range requests {
				requests[i] = drawRead(random, uint64(len(answers)+i))
			}
			c.send(requests...)
			for id, response := range c.answers(t, len(requests)) {
				answers[id] = response
			}
		}
		await(func() bool { return s.gate.Holding(gate.Reading) == 0 }) // A run is counted at its end.
		return answers, fmt.Sprint(s.Traffic().Reads, s.Traffic().Refused, s.meter.reads.tally.latency[near].read().upTo[latencyBuckets])
	}
	atOnce, atOnceCounted := outcome(func(*Server) {})
	admitted, admittedCounted := outcome(shortOfMemory)
	for id, want := range admitted {
		if got := atOnce[id]; string(must(got.MarshalVT())) != string(must(want.MarshalVT())) {
			t.Errorf("request %d got %.200v, and once admitted %.200v", id, got, want)
		}
	}
	if atOnceCounted != admittedCounted {
		t.Errorf("the counts were %s, and once admitted %s", atOnceCounted, admittedCounted)
	}
}

func TestACallerWhoIsRevokedDuringAReadIsNotShownIt(t *testing.T) {
	backend := &script{prompt: true}
	backend.serve = func(_ *pb.Request, reply func(*pb.Response)) {
		backend.revoked.Store(true)
		reply(record([]byte("1")))
	}
	s, _ := start(t, backend)
	c := greet(t, s, frames.Gateway+" "+adminToken)
	c.send(borne(tenantToken, get(1, "acme")))
	if answer := c.answers(t, 1)[1]; answer.GetError().GetCode() != pb.Code_CODE_UNAUTHENTICATED {
		t.Errorf("a gateway's caller got %v", answer)
	}
	backend.revoked.Store(false)
	if answer, err := pb.NewHomeportClient(dial(t, s)).Get(bearing(t, tenantToken), get(1, "acme").GetGet()); err == nil {
		t.Errorf("a lone call got %v", answer)
	}
}

func TestAnswersThatPileUpAreChargedToTheirTenant(t *testing.T) {
	medium := record(make([]byte, bulkyAnswer/2))
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return medium.CloneVT() }))
	const reads = 700
	stream := must(pb.NewHomeportClient(dial(t, s)).Exchange(bearing(t, tenantToken)))
	for id := range uint64(reads) {
		must(0, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{get(id, "acme")}}))
		await(func() bool { return s.Traffic().Reads+s.Traffic().Refused > id })
	}
	if held := s.connections.Known.Held(); held > 8*messageBytes {
		t.Errorf("the connection holds %d bytes, and the tenant %d", held, s.memory.Held())
	}
	for answers := 0; answers < reads; {
		answers += len(must(stream.Recv()).Responses)
	}
}
