package api

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func wrap(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

// repeating visits messages that have so many empty copies of one field, for every field at every depth, and for one that is unknown.
func repeating(message protoreflect.MessageDescriptor, copies int, visit func(path string, encoded []byte)) {
	const unknownField = 1000
	visit("unknown", bytes.Repeat(wrap(unknownField, nil), copies))
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		visit(string(field.Name()), bytes.Repeat(wrap(field.Number(), nil), copies))
		if field.Message() != nil {
			repeating(field.Message(), copies, func(path string, encoded []byte) {
				visit(string(field.Name())+"."+path, wrap(field.Number(), encoded))
			})
		}
	}
}

// allocated returns the bytes that a function allocates. It takes the least of a few runs, since other goroutines count too.
func allocated(f func()) int {
	least := uint64(1 << 40)
	for range 3 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		f()
		runtime.ReadMemStats(&after)
		least = min(least, after.TotalAlloc-before.TotalAlloc)
	}
	return int(least)
}

func TestNoFieldSwellsBeyondItsCharge(t *testing.T) {
	s, _ := start(t, &script{})
	// A list that grows leaves garbage of four times its size.
	const refusalBytes, growth = 8 << 10, 3
	for _, caller := range []*pb.Credential{{Role: auth.Admin}, {Role: auth.Tenant, Tenant: "acme"}} {
		for _, copies := range []int{limits.MessageFields, limits.CommitOps, limits.MoveTenants, 2 * limits.MoveTenants} {
			repeating((&pb.Request{}).ProtoReflect().Descriptor(), copies, func(path string, encoded []byte) {
				var p pass
				var refusal *pb.Error
				took, most := allocated(func() {
					if p, refusal = s.admitEncoded(caller, encoded); refusal == nil {
						s.memoryOf(&p).Release(p.held)
					}
				}), refusalBytes
				if p.request.Body != nil && refusal != errNoMemory && auth.Authorize(caller, p.request) == nil {
					most += growth * quota.Weight(p.request, len(encoded))
				}
				if took > most {
					t.Errorf("%d copies of %s from the role %s took %d bytes, and may take %d; the refusal was %v", copies, path, caller.Role, took, most, refusal)
				}
			})
		}
	}
}

func TestARequestIsNotDecodedWithoutRoomForIt(t *testing.T) {
	s, _ := start(t, &script{})
	caller := &pb.Credential{Name: "shop", Role: auth.Application}
	s.memory.Charge(quota.Holding{Account: quota.AccountOf("shop", "hog"), Bytes: memoryBytes / 2})
	for tenant, want := range map[string]*pb.Error{"hog": errNoMemory, "acme": nil} {
		encoded := must((&pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: tenant, Ops: slices.Repeat([]*pb.Op{{Key: "k"}}, limits.CommitOps)}}}).MarshalVT())
		p, refusal := s.admitEncoded(caller, encoded)
		if decoded := len(p.request.GetCommit().GetOps()) > 0; refusal != want || decoded != (want == nil) {
			t.Errorf("%s got %v, and decoded is %v", tenant, refusal, decoded)
		}
	}
}

func TestUnknownFieldsGoNoFurtherThanTheDoor(t *testing.T) {
	s, _ := start(t, &script{})
	const unknownField = 1000
	for _, size := range []int{0, 1 << 20} {
		for _, within := range []func(*pb.Request) protoreflect.ProtoMessage{
			func(r *pb.Request) protoreflect.ProtoMessage { return r },
			func(r *pb.Request) protoreflect.ProtoMessage { return r.GetGet() },
		} {
			plain := get(0, "acme")
			padded := plain.CloneVT()
			within(padded).ProtoReflect().SetUnknown(wrap(unknownField, make([]byte, size)))
			p, refusal := s.admitEncoded(&pb.Credential{Role: auth.Admin}, must(padded.MarshalVT()))
			if refusal.GetCode() != pb.Code_CODE_INVALID || p.request.SizeVT() > plain.SizeVT() {
				t.Errorf("%d bytes were admitted of a request of %d; the refusal was %v", p.request.SizeVT(), plain.SizeVT(), refusal)
			}
		}
	}
}

func TestARequestThatWaitsDoesNotKeepItsClosedConnection(t *testing.T) {
	for name, ask := range map[string]func(context.Context, pb.HomeportClient){
		"in a batch": func(ctx context.Context, c pb.HomeportClient) {
			_ = must(c.Exchange(ctx)).Send(&pb.RequestBatch{Requests: []*pb.Request{get(1, "acme")}})
		},
		"alone": func(ctx context.Context, c pb.HomeportClient) { _, _ = c.Get(ctx, get(1, "acme").GetGet()) },
	} {
		t.Run(name, func(t *testing.T) {
			backend, held := holding()
			s, _ := start(t, backend)
			conn := dial(t, s)
			go ask(bearing(t, tenantToken), pb.NewHomeportClient(conn))
			reply := <-held
			defer reply(record([]byte("1")))
			served := onlyConnection(s)
			conn.Close()
			for end := time.Now().Add(20 * time.Second); served.Value() != nil; runtime.GC() {
				if time.Now().After(end) {
					t.Fatal("the connection is still in memory")
				}
			}
		})
	}
}

func onlyConnection(s *Server) (only weak.Pointer[conn.Connection]) {
	for _, c := range s.connections.All() {
		only = weak.Make(c)
	}
	return only
}
