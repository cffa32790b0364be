package valkey

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"

	"tidewell.dev/homeport/benchmarks/compare/rival"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Connections to each region. A server has one thread, so more would only make the batches smaller.
const (
	writers = 1
	readers = 1
)

// connection reaches one region's copy of each owner's data.
type connection struct {
	region pb.Region
	writes bool
	copies map[pb.Region]*redis.Client
}

type pipes map[pb.Region]redis.Pipeliner

func (c *Cluster) dial(region pb.Region, writes bool) (rival.Conn, error) {
	return &connection{region, writes, map[pb.Region]*redis.Client{
		region:         c.client(region, primary),
		region.Other(): c.client(region.Other(), firstFar),
	}}, nil
}

func (c *connection) Close() {
	for _, server := range c.copies {
		_ = server.Close()
	}
}

func (c *connection) Exchange(batch []rival.Statement) (done int, err error) {
	ctx, to := context.Background(), pipes{}
	for owner, server := range c.copies {
		to[owner] = server.Pipeline()
	}
	rows := make([]func() [][][]byte, len(batch))
	for i, s := range batch {
		rows[i] = senders[s.Kind](ctx, to, s)
	}
	if c.writes {
		// A replica syncs its log before it sends anything. WAITAOF would wait for a report that comes once a second.
		to[c.region].Do(ctx, "WAIT", 1, 0)
	}
	for _, pipe := range to {
		if _, err := pipe.Exec(ctx); err != nil {
			return 0, err
		}
	}
	for i, s := range batch {
		s.Rows(rows[i]())
	}
	return len(batch), nil
}

// senders queue a statement's commands, and return what makes rows of their replies.
var senders = [...]func(context.Context, pipes, rival.Statement) func() [][][]byte{
	rival.Create: create, rival.Write: write, rival.Get: get, rival.List: list, rival.Status: status, rival.Digest: digest,
}

func create(ctx context.Context, to pipes, s rival.Statement) func() [][][]byte {
	to[s.Owner].Do(ctx, "HSETNX", s.Args[0], "", 0)
	return func() [][][]byte { return nil }
}

// call runs a function of functions.lua on the statement's tenant.
func call(ctx context.Context, to pipes, s rival.Statement, function string, args []any) *redis.Cmd {
	tenant := s.Args[0].(string)
	return to[s.Owner].FCall(ctx, function, []string{tenant, tenant + " keys"}, args...)
}

func write(ctx context.Context, to pipes, s rival.Statement) func() [][][]byte {
	args := []any{s.Args[2], ""}
	if condition := s.Args[5].(*uint64); condition != nil {
		args[1] = *condition
	}
	for i, key := range s.Args[3].([]string) {
		args = append(args, key, s.Args[4].([]string)[i])
	}
	reply := call(ctx, to, s, "write", args)
	return func() [][][]byte { return [][][]byte{{text(reply.Val().([]any)[0])}} }
}

func get(ctx context.Context, to pipes, s rival.Statement) func() [][][]byte {
	reply := to[s.Owner].HMGet(ctx, s.Args[0].(string), "", s.Args[1].(string))
	return func() [][][]byte { return rowsOf(reply.Val()) }
}

func list(ctx context.Context, to pipes, s rival.Statement) func() [][][]byte {
	reply := call(ctx, to, s, "list", s.Args[1:])
	return func() [][][]byte {
		parts := reply.Val().([]any)
		rows := rowsOf(parts[0].([]any))
		for i, key := range parts[1].([]any) {
			rows[i] = append(rows[i], text(key))
		}
		return rows
	}
}

// rowsOf takes a tenant's seq, and then its records. There are no rows until the tenant has reached this copy.
func rowsOf(fields []any) (rows [][][]byte) {
	seq := text(fields[0])
	if seq == nil {
		return nil
	}
	if len(fields) == 1 {
		return [][][]byte{{seq, nil}}
	}
	for _, record := range fields[1:] {
		etag, document, _ := bytes.Cut(text(record), []byte(" "))
		rows = append(rows, [][]byte{seq, etag, document})
	}
	return rows
}

func status(ctx context.Context, to pipes, s rival.Statement) func() [][][]byte {
	link := to[s.Owner.Other()].Info(ctx, "replication")
	east, west := to[pb.East].MGet(ctx, " writes"), to[pb.West].MGet(ctx, " writes")
	return func() [][][]byte {
		up := fmt.Sprint(strings.Contains(link.Val(), "master_link_status:up"))
		return [][][]byte{{[]byte(up[:1]), text(east.Val()[0]), text(west.Val()[0])}}
	}
}

func digest(ctx context.Context, to pipes, _ rival.Statement) func() [][][]byte {
	east, west := to[pb.East].Do(ctx, "DEBUG", "DIGEST"), to[pb.West].Do(ctx, "DEBUG", "DIGEST")
	// A region that owns no tenant has no count. GET would give that as an error, and fail the whole batch.
	eastRecords, westRecords := to[pb.East].MGet(ctx, " records"), to[pb.West].MGet(ctx, " records")
	return func() [][][]byte {
		inEast, _ := strconv.Atoi(string(text(eastRecords.Val()[0])))
		inWest, _ := strconv.Atoi(string(text(westRecords.Val()[0])))
		return [][][]byte{{fmt.Append(nil, east.Val(), west.Val()), fmt.Append(nil, inEast+inWest)}}
	}
}

// text returns nil for a reply that is null.
func text(reply any) []byte {
	if reply == nil {
		return nil
	}
	return []byte(reply.(string))
}
