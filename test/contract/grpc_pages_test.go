package contract

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

func TestAGRPCClientWithDefaultLimitsCanListEveryRecord(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	c.Must(c.Do("east-0", "PUT", "/v1/tenants/acme", `{"home": "east"}`).OK())
	const records = 9
	request := &pb.ListRequest{Tenant: "acme"}
	for i := range records {
		saved := c.Do("east-0", "PUT", fmt.Sprint("/v1/tenants/acme/records/", i), `"`+strings.Repeat("a", 1<<20-2)+`"`)
		c.Must(saved.OK())
		request.After = pb.NilIfEmpty(saved.Header.Get("Homeport-Token"))
	}
	conn, err := grpc.NewClient(c.Node("east-0").GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	c.Must(err)
	defer conn.Close()
	ctx, found := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Token), 0
	for more := true; more; more = request.Cursor != "" {
		page, err := pb.NewHomeportClient(conn).List(ctx, request)
		c.Must(err)
		found += len(page.Items)
		request.Cursor = page.Next
	}
	if found != records {
		t.Errorf("the pages have %d records of %d", found, records)
	}
}
