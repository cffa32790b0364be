package api

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestTheP99LeavesOutWhatWaitedForTheOtherRegion(t *testing.T) {
	const east, west = 3, 4 // epochs
	wrote := func(epoch uint64) *pb.Response {
		return &pb.Response{Body: &pb.Response_Commit{Commit: &pb.CommitResponse{Epoch: epoch}}}
	}
	got := func(epoch uint64) *pb.Response {
		return &pb.Response{Body: &pb.Response_Get{Get: &pb.GetResponse{Epoch: epoch}}}
	}
	write := func(both bool) *pb.Request {
		return &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "k"}}, Both: both}}}
	}
	get := func(after string) *pb.Request {
		return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{
			Tenant: "acme", Key: "k", After: pb.NilIfEmpty(after),
		}}}
	}
	for name, c := range map[string]struct {
		request  *pb.Request
		response *pb.Response
		counted  bool
	}{
		"own write":               {write(false), wrote(east), true},
		"forwarded write":         {write(false), wrote(west), false},
		"both write":              {write(true), wrote(east), false},
		"refused write":           {write(false), pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "changed").Response(), false},
		"own token":               {get("token"), got(east), true},
		"remote token":            {get("token"), got(west), false},
		"remote tenant, no token": {get(""), got(west), true},
	} {
		s, _ := start(t, &script{})
		s.config.Region = pb.East
		admin := &pb.Credential{Role: auth.Admin}
		p, refusal := s.admit(admin, c.request, 0)
		if refusal != nil {
			t.Fatal(name, refusal)
		}
		b := s.newBatch(t.Context().Done(), admin, []pass{p}, 1, func(answer) {})
		b.arrived = b.arrived.Add(-time.Second)
		b.answer(c.response)
		traffic := s.meter.traffic()
		if p99 := max(traffic.WriteP99Ms, traffic.ReadP99Ms); (p99 > 500) != c.counted {
			t.Errorf("%s that took a second: p99 is %v ms", name, p99)
		}
	}
}
