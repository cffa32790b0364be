package api

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestARefusalFitsInTheTrailersOfAStockClient(t *testing.T) {
	for _, ops := range []int{10, 100, limits.CommitOps} {
		refusal := pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "%s", strings.Repeat("é", limits.PathBytes))
		for i := range uint32(ops) {
			refusal.Failed = append(refusal.Failed, &pb.FailedOp{Op: i, Key: strings.Repeat("k", 64), Etag: "e"})
		}
		s, _ := start(t, answering(func(*pb.Request) *pb.Response { return refusal.Response() }))
		conn := must(grpc.NewClient(dial(t, s).Target(),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithMaxHeaderListSize(8<<10)))
		t.Cleanup(func() { conn.Close() })
		commit := &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "k"}}}
		_, err := pb.NewHomeportClient(conn).Commit(bearing(t, adminToken), commit)
		if codeOf(err) != pb.Code_CODE_PRECONDITION_FAILED {
			t.Fatalf("%d failed operations gave %v", ops, err)
		}
		failed := status.Convert(err).Details()[0].(*pb.Error).Failed
		if len(failed) != ops || failed[0].Etag != "e" || int(failed[ops-1].Op) != ops-1 {
			t.Errorf("of %d failed operations, the caller heard of %v", ops, failed)
		}
		omitted := int(status.Convert(err).Details()[0].(*pb.Error).EtagsOmitted)
		for i, op := range failed {
			if (op.Etag == "") != (i >= ops-omitted) || ops <= 100 && omitted > 0 {
				t.Fatalf("operation %d of %d has the ETag %q, and %d are said to be omitted", i, ops, op.Etag, omitted)
			}
		}
	}
}
