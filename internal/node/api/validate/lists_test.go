package validate

import (
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestEachListHasItsOwnBound(t *testing.T) {
	creation := func(indexes, fields int) *pb.Request {
		x := &pb.NamedIndex{Name: "x", Definition: &pb.IndexDefinition{Fields: slices.Repeat([]string{"/a"}, fields)}}
		create := &pb.CreateTenantRequest{Indexes: slices.Repeat([]*pb.NamedIndex{x}, indexes)}
		return &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}}
	}
	commit := func(ops, resolves int) *pb.Request {
		return &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{
			Ops: slices.Repeat([]*pb.Op{{Key: "k"}}, ops), Resolves: slices.Repeat([]string{"id"}, resolves),
		}}}
	}
	for i, c := range []struct {
		request *pb.Request
		want    *pb.Error
	}{
		{creation(limits.Indexes, limits.IndexFields), nil},
		{creation(limits.Indexes+1, 1), TooManyIndexes()},
		{creation(1, limits.IndexFields+1), TooManyFields()},
		{commit(limits.CommitOps, limits.CommitResolves), nil},
		{commit(limits.CommitOps+1, 0), TooManyOps()},
		{commit(1, limits.CommitResolves+1), TooManyResolves()},
	} {
		encoded, _ := c.request.MarshalVT()
		if _, refusal := Measure(encoded); refusal.GetDetail() != c.want.GetDetail() {
			t.Errorf("request %d: got %v, want %v", i, refusal, c.want)
		}
	}
}
