package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/clusterfile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

type verb string

const (
	get     verb = "get"
	list    verb = "list"
	put     verb = "put"
	reverse verb = "reverse"
	reads   verb = "reads"
	// order is a put whose record is given a number.
	order verb = "order"
)

// requestKind is what callers ask, of records drawn evenly from a dataset.
type requestKind struct {
	name  string
	verb  verb
	data  *dataset
	limit int // of a list, or the keys of a read of many
	// latest is for a get, and snapshot for a list. Each list then begins one, and leaves it.
	latest, snapshot bool
	// callers send side by side. The Go client has goCallers, since it needs no connection or stream for each.
	callers, goCallers int
}

var requestKinds = []requestKind{
	{name: "get 400 B", verb: get, data: orders, callers: 128, goCallers: 2048},
	{name: "get by 64", verb: get, data: orders, callers: 64, goCallers: 64},
	{name: "crowded get", verb: get, data: orders, callers: 1000, goCallers: 8000},
	{name: "get 50 KB", verb: get, data: catalogues, callers: 32, goCallers: 128},
	{name: "latest get", verb: get, data: orders, latest: true, callers: 128, goCallers: 2048},
	{name: "snapshot of 20", verb: list, data: orders, limit: 20, snapshot: true, callers: 128, goCallers: 512},
	{name: "snapshot of 1000", verb: list, data: orders, limit: 1000, snapshot: true, callers: 16, goCallers: 16},
	{name: "list of 20", verb: list, data: orders, limit: 20, callers: 128, goCallers: 512},
	{name: "list of 1000", verb: list, data: orders, limit: 1000, callers: 16, goCallers: 16},
	{name: "reverse 20", verb: reverse, data: orders, limit: 20, callers: 128, goCallers: 512},
	{name: "reverse 1000", verb: reverse, data: orders, limit: 1000, callers: 16, goCallers: 16},
	{name: "20 keys", verb: reads, data: orders, limit: 20, callers: 128, goCallers: 512},
	{name: "1000 keys", verb: reads, data: orders, limit: 1000, callers: 16, goCallers: 16},
	{name: "put 400 B", verb: put, data: orders, callers: 128, goCallers: 1024},
	{name: "numbered put", verb: order, data: orders, callers: 128, goCallers: 1024},
	{name: "put by 64", verb: put, data: orders, callers: 64, goCallers: 64},
	{name: "crowded put", verb: put, data: orders, callers: 1024, goCallers: 8000},
	{name: "put 50 KB", verb: put, data: catalogues, callers: 8, goCallers: 8},
}

// request asks about a record. A put gives it the document of another.
func (k requestKind) request(record int) *pb.Request {
	tenant, key := k.data.tenant(record), k.data.key(record)
	switch k.verb {
	case get:
		return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: tenant, Key: key, Latest: k.latest}}}
	case list:
		page := &pb.ListRequest{Tenant: tenant, Cursor: key, Limit: uint32(k.limit)}
		if k.snapshot {
			page.Cursor, page.Start, page.Snapshot = "", &key, true
		}
		return &pb.Request{Body: &pb.Request_List{List: page}}
	case reverse:
		page := &pb.ListRequest{
			Tenant: tenant, End: pb.NilIfEmpty(k.data.key(record + k.limit)), Reverse: true, Limit: uint32(k.limit),
		}
		return &pb.Request{Body: &pb.Request_List{List: page}}
	case reads:
		return &pb.Request{Body: &pb.Request_GetMany{GetMany: &pb.GetManyRequest{Tenant: tenant, Keys: k.keys(record)}}}
	default:
		ops := []*pb.Op{{Key: key, Value: k.data.documents()[k.draw()]}}
		if k.verb == order {
			ops = append(ops, &pb.Op{Key: key, Next: &pb.Next{Sequence: "order-no", Path: "/no"}})
		}
		return &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: tenant, Ops: ops}}}
	}
}

// shown returns the record that is an item of the answer about another. A read of many strides through the tenant.
func (k requestKind) shown(record, item int) int {
	const stride = 7919
	switch k.verb {
	case reverse:
		return record + k.limit - 1 - item
	case reads:
		return record - record%k.data.keys + (record+item*stride)%k.data.keys
	default:
		return record + item
	}
}

func (k requestKind) keys(record int) []string {
	keys := make([]string, k.limit)
	for i := range keys {
		keys[i] = k.data.key(k.shown(record, i))
	}
	return keys
}

// draw returns a record that has a whole page after it.
func (k requestKind) draw() int {
	return k.data.keys*rand.IntN(k.data.tenants) + rand.IntN(k.data.keys-k.limit)
}

// isRight judges the answer to the request about a record.
func (k requestKind) isRight(record int, answer any) bool {
	documents := k.data.documents()
	switch answer := answer.(type) {
	case *pb.GetResponse:
		return bytes.Equal(answer.Value, documents[record])
	case interface{ GetItems() []*pb.Record }:
		right := len(answer.GetItems()) == k.limit
		for i, item := range answer.GetItems() {
			right = right && bytes.Equal(item.Value, documents[k.shown(record, i)])
		}
		return right
	case *pb.CommitResponse:
		return answer.Token != "" && (k.verb != order || answer.Results[1].GetValue() > 0)
	}
	return false
}

// way is an interface, and the process that is called through it.
type way struct {
	name    string
	drive   func(context.Context, *cluster, clusterfile.Node, requestKind) (tally, error)
	gateway bool
}

var ways = []way{
	{name: "HTTP", drive: driveHTTP},
	{name: "gRPC", drive: driveGRPC},
	{name: "Go client", drive: driveClient},
	{name: "HTTP, gateway", drive: driveHTTP, gateway: true},
	{name: "gRPC, gateway", drive: driveGRPC, gateway: true},
	{name: "Go client, gateway", drive: driveClient, gateway: true},
}

// settleTime lets the other region and the stores finish with earlier writes, which the next row would pay for.
const settleTime = 2 * time.Second

func measureRequests(ctx context.Context, binary string, kind requestKind) error {
	name := func(w way) string { return kind.name + ", " + w.name }
	ways := slices.DeleteFunc(slices.Clone(ways), func(w way) bool { return !chosen.MatchString(name(w)) })
	if len(ways) == 0 {
		return nil
	}
	return withCluster(ctx, binary, func(c *cluster) error {
		if _, err := c.homeport(ctx, kind.data.lines(), "import"); err != nil {
			return err
		}
		for i, w := range ways {
			if i == 0 || kind.verb == put || kind.verb == order {
				time.Sleep(settleTime)
			}
			to := c.Regions["east"][0]
			if w.gateway {
				to = c.Gateways["east"]
			}
			if err := c.row(name(w), func() (tally, error) { return w.drive(ctx, c, to, kind) }); err != nil {
				return err
			}
		}
		return nil
	})
}
