package ledger

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/rules"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A page must be made within a read's time. What it costs goes by operations, and an item may have a thousand.
func TestAPageOfTheLedgerWorksOutOnlySoManyOperations(t *testing.T) {
	const wide, commits = 1000, 11
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Must(East, Put("acme", "stock", `{"n":2}`, ""))
	c.Converge()
	take := func() *pb.Request {
		request := Put("acme", "stock", "", "")
		request.GetCommit().Ops = []*pb.Op{{Key: "stock", Add: &pb.Add{Path: "/n", By: -1, Min: new(int64(0))}}}
		return request
	}
	writes := []*pb.Request{take()}
	for i := range commits {
		request := Put("acme", "order", "1", "")
		for j := range wide - 1 {
			request.GetCommit().Ops = append(request.GetCommit().Ops, &pb.Op{Key: fmt.Sprint(i, "-", j), Value: []byte("1")})
		}
		writes = append(writes, request)
	}
	c.Strand("acme", append(writes, take())...)
	c.Must(West, take())
	c.Must(West, take())
	c.BringBack(East)

	var items []*pb.StrandedWrite
	for cursor, more := "", true; more; more = cursor != "" {
		q := &pb.ListStrandedRequest{Cursor: cursor, Limit: 1000}
		page := c.Must(West, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: q}}).GetListStranded()
		if len(page.Items) > 3 {
			t.Errorf("a page has %d items of up to %d operations", len(page.Items), wide)
		}
		items, cursor = append(items, page.Items...), page.Next
	}
	Equal(c, "items", len(items), commits+2)
	Equal(c, "the first conflict", items[0].Conflict, rules.ConflictGuard)
	Equal(c, "the conflict behind more than a page rehearses", items[commits+1].Conflict, rules.ConflictEarlier)
}
