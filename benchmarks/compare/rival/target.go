// Package rival lets the benchmark drive and check another database, which need only answer six kinds of statement.
package rival

import (
	"cmp"
	"context"
	"strconv"
	"sync"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Regions are the two.
var Regions = []pb.Region{pb.East, pb.West}

// Target answers the benchmark's requests from a new cluster. Tokens and ETags are sequence numbers.
type Target struct {
	regions [pb.West + 1]connections
	owners  sync.Map // by tenant
	logs    [pb.West + 1]growth
}

type connections struct {
	writers, readers []*pipeline
	admin            *pipeline
}

// Connect returns a target that works until the context ends, with so many connections to each region.
// A tenant keeps to one writer, so no write ever waits for a lock.
func Connect(ctx context.Context, writers, readers int, dial func(_ pb.Region, writes bool) (Conn, error)) (*Target, error) {
	t := new(Target)
	for _, region := range Regions {
		var all []*pipeline
		for i := range writers + readers + 1 {
			conn, err := dial(region, i < writers)
			if err != nil {
				return nil, err
			}
			p := &pipeline{conn, make(chan Statement, readsQueued)}
			if i < writers {
				p.queue = make(chan Statement, writesQueued)
			}
			all = append(all, p)
			go p.serve(ctx)
		}
		t.regions[region] = connections{all[:writers], all[writers : writers+readers], all[writers+readers]}
	}
	return t, nil
}

// epochOf returns the one epoch that a region's tenants have here, since they never move.
func epochOf(owner pb.Region) uint64 { return uint64(owner) }

// Send implements the benchmark's target.
func (t *Target) Send(call client.Call) {
	found, _ := t.owners.Load(call.Request.Tenant())
	owner, known := found.(pb.Region)
	switch body := call.Request.Body.(type) {
	case *pb.Request_CreateTenant:
		t.create(&call, body.CreateTenant)
	case *pb.Request_Status:
		t.status(&call)
	case *pb.Request_Digest:
		t.digest(&call)
	case *pb.Request_ListStranded:
		call.Done(client.Result{Response: &pb.Response{}}) // there are no takeovers
	default:
		switch {
		case !known:
			refuse(&call, pb.Code_CODE_TENANT_NOT_FOUND)
		case call.Request.GetCommit() != nil:
			t.commit(&call, owner, call.Request.GetCommit())
		case call.Request.GetGet() != nil:
			t.get(&call, owner, call.Request.GetGet())
		case call.Request.GetList() != nil:
			t.list(&call, owner, call.Request.GetList())
		default:
			refuse(&call, pb.Code_CODE_INVALID)
		}
	}
}

func refuse(call *client.Call, code pb.Code) { call.Done(client.Result{Err: &pb.Error{Code: code}}) }

func number(text []byte) uint64 {
	n, _ := strconv.ParseUint(string(text), 10, 64)
	return n
}

func pick(pipelines []*pipeline, tenant string) *pipeline {
	return pipelines[pb.ShardOf(tenant, len(pipelines))]
}

func (t *Target) create(call *client.Call, r *pb.CreateTenantRequest) {
	pick(t.regions[r.Home].writers, r.Tenant).enqueue(Statement{Create, r.Home, []any{r.Tenant, epochOf(r.Home)}, func([][][]byte) {
		t.owners.Store(r.Tenant, r.Home)
		created := &pb.CreateTenantResponse{Tenant: &pb.Tenant{Name: r.Tenant, Home: r.Home, Owner: r.Home, Epoch: epochOf(r.Home)}}
		call.Done(client.Result{Response: &pb.Response{Body: &pb.Response_CreateTenant{CreateTenant: created}}})
	}, call})
}

func (t *Target) commit(call *client.Call, owner pb.Region, r *pb.CommitRequest) {
	keys, documents := make([]string, len(r.Ops)), make([]string, len(r.Ops))
	for i, op := range r.Ops {
		keys[i], documents[i] = op.Key, string(op.Value)
	}
	var condition *uint64
	if first := r.Ops[0]; first.IfAbsent || first.GetIfMatch() != "" {
		condition = new(number([]byte(first.GetIfMatch())))
	}
	args := []any{r.Tenant, epochOf(owner), r.IdempotencyKey, keys, documents, condition}
	pick(t.regions[owner].writers, r.Tenant).enqueue(Statement{Write, owner, args, func(rows [][][]byte) {
		seq := rows[0][0]
		if seq == nil {
			refuse(call, pb.Code_CODE_PRECONDITION_FAILED)
			return
		}
		ack := &pb.CommitResponse{Token: string(seq), Etag: string(seq), Epoch: epochOf(owner), Seq: number(seq)}
		call.Done(client.Result{Response: &pb.Response{Body: &pb.Response_Commit{Commit: ack}}})
	}, call})
}

// read runs a query whose first column is the tenant's seq, again and again until that reaches the token.
func (t *Target) read(call *client.Call, tenant, after string, s Statement, answer func(seq uint64, rows [][][]byte)) {
	const pollGap = 5 * time.Millisecond
	deadline, reader := time.Now().Add(limits.DefaultTokenWait), pick(t.regions[call.Prefer].readers, tenant)
	s.call = call
	s.Rows = func(rows [][][]byte) {
		switch {
		case len(rows) > 0 && (after == "" || number(rows[0][0]) >= number([]byte(after))):
			answer(number(rows[0][0]), rows)
		case time.Now().After(deadline):
			refuse(call, pb.Code_CODE_NOT_CAUGHT_UP)
		default:
			time.AfterFunc(pollGap, func() { reader.enqueue(s) })
		}
	}
	reader.enqueue(s)
}

func (t *Target) get(call *client.Call, owner pb.Region, r *pb.GetRequest) {
	get := Statement{Kind: Get, Owner: owner, Args: []any{r.Tenant, r.Key}}
	t.read(call, r.Tenant, r.GetAfter(), get, func(seq uint64, rows [][][]byte) {
		if rows[0][1] == nil {
			call.Done(client.Result{Err: &pb.Error{Code: pb.Code_CODE_NOT_FOUND, Epoch: epochOf(owner), Seq: seq}})
			return
		}
		found := &pb.GetResponse{Etag: string(rows[0][1]), Value: rows[0][2], Epoch: epochOf(owner), Seq: seq}
		call.Done(client.Result{Response: &pb.Response{Body: &pb.Response_Get{Get: found}}})
	})
}

func (t *Target) list(call *client.Call, owner pb.Region, r *pb.ListRequest) {
	// The first and the last characters of the C collation that no key has.
	const least, greatest = "!", "~"
	args := []any{r.Tenant, cmp.Or(r.Cursor, r.Prefix), r.Prefix + greatest, r.Limit}
	t.read(call, r.Tenant, r.GetAfter(), Statement{Kind: List, Owner: owner, Args: args}, func(seq uint64, rows [][][]byte) {
		page := &pb.ListResponse{Epoch: epochOf(owner), Seq: seq, Token: string(rows[0][0])}
		for _, row := range rows {
			if row[1] != nil {
				page.Items = append(page.Items, &pb.Record{Etag: string(row[1]), Value: row[2], Key: string(row[3])})
			}
		}
		if len(page.Items) == int(r.Limit) {
			page.Next = page.Items[r.Limit-1].Key + least
		}
		call.Done(client.Result{Response: &pb.Response{Body: &pb.Response_List{List: page}}})
	})
}
