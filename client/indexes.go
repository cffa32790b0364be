package client

import (
	"context"
	"encoding/json"
	"iter"
	"strings"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// PutIndex defines an index, and returns while it may still be building. It is safe to repeat, and fails with
// [ErrConflict] if the tenant has another of that name. [Client.Tenant] shows a tenant's indexes. Its one option is
// [IdempotencyKey].
func (c *Client) PutIndex(
	ctx context.Context, tenant, name string, definition *pb.IndexDefinition, options ...WriteOption,
) (*pb.PutIndexResponse, error) {
	key, err := onlyKey(options)
	if err != nil {
		return nil, err
	}
	request := &pb.PutIndexRequest{Tenant: tenant, Name: name, Definition: definition}
	request.IdempotencyKey = pb.NilIfEmpty(key)
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_PutIndex{PutIndex: request}})
	c.tokens.rememberChange(tenant, response.GetPutIndex().GetMade())
	return response.GetPutIndex(), err
}

// withoutIndexKey returns a request that defines or drops an index as release 0.4.0 takes it, or nil for any other.
func withoutIndexKey(request *pb.Request) *pb.Request {
	if !request.Traits().Has(pb.Defining) || *keyOf(request) == nil {
		return nil
	}
	request = request.CloneVT()
	*keyOf(request) = nil
	return request
}

// mayRetryWithoutKey reports whether a node of release 0.4.0 has refused such a key. No node goes by the key until that
// one has been upgraded.
func (k *call) mayRetryWithoutKey(refusal *pb.Error) bool {
	const unknownField = "the request has a field that this node does not know"
	return k.keyless != nil && refusal.Code == pb.Code_CODE_INVALID && strings.HasPrefix(refusal.Detail, unknownField)
}

func (k *call) retryWithoutKey() {
	_ = k.encode(k.keyless) // It has been encoded before, with its key.
	k.keyless = nil
	k.dispatchAfter(shortestPause)
}

// AwaitIndex returns once an index is ready in the region that answers the client's reads. It fails with [ErrConflict] if
// the index has failed, which it then returns too, and with [ErrNotFound] if there is none.
func (c *Client) AwaitIndex(ctx context.Context, tenant, name string) (*pb.Index, error) {
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, time.Second/2) {
		t, err := c.Tenant(ctx, tenant)
		switch x := t.Index(name); {
		case err != nil:
			return nil, err
		case x == nil:
			return nil, pb.NoSuchIndex(name)
		case x.State == pb.IndexFailed:
			return x, pb.Errorf(pb.Code_CODE_CONFLICT, "the index %q has failed: %s; its records to blame are %q", name, x.Detail, x.Keys)
		case x.State == pb.IndexReady:
			return x, nil
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// DeleteIndex removes an index, whether or not it exists. Its one option is [IdempotencyKey].
func (c *Client) DeleteIndex(ctx context.Context, tenant, name string, options ...WriteOption) error {
	key, err := onlyKey(options)
	if err != nil {
		return err
	}
	request := &pb.DeleteIndexRequest{Tenant: tenant, Name: name, IdempotencyKey: pb.NilIfEmpty(key)}
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_DeleteIndex{DeleteIndex: request}})
	c.tokens.rememberChange(tenant, response.GetDone().GetMade())
	return err
}

// Query chooses records of an index. Its values are encoded by package json.
type Query struct {
	// Eq has the values of the index's first fields.
	Eq []any
	// Start, included, and End, excluded, bound the next field. Nil is no bound; json.RawMessage("null") is null.
	Start, End any
	// Reverse gives the greatest first.
	Reverse bool
	// PageSize is how many records to fetch at a time. Zero means 100.
	PageSize uint32
	// Snapshot gives all the records as of one write, as [Client.Snapshot] does. Otherwise a record whose fields change
	// between two pages may be given twice, or not at all.
	Snapshot bool
}

// Query yields records in the order of an index's fields, and then of their keys. Each page is read at or after the one
// before it, and after the client's own writes. It fails with [ErrConflict] until the index is ready. For one page and
// its cursor, use [Client.List].
func (c *Client) Query(ctx context.Context, tenant, index string, q Query, options ...ReadOption) iter.Seq2[*pb.Record, error] {
	return func(yield func(*pb.Record, error) bool) {
		request, err := q.request(tenant, index, options)
		if err != nil {
			yield(nil, err)
			return
		}
		c.walk(ctx, request)(yield)
	}
}

func (q Query) request(tenant, index string, options []ReadOption) (*pb.ListRequest, error) {
	var chosen pb.GetRequest
	err := applyReadOptions(&chosen, options)
	encode := func(value any, given bool) *string {
		if !given || err != nil {
			return nil
		}
		text, failure := json.Marshal(value)
		if failure != nil {
			err = pb.Errorf(pb.Code_CODE_INVALID, "a value of the query is no JSON: %v", failure)
		}
		return new(string(text))
	}
	request := &pb.ListRequest{
		Tenant: tenant, Index: &index, Reverse: q.Reverse, Limit: q.PageSize, Snapshot: q.Snapshot,
		Eq: encode(q.Eq, len(q.Eq) > 0), Start: encode(q.Start, q.Start != nil), End: encode(q.End, q.End != nil),
		After: chosen.After, Latest: chosen.Latest,
	}
	return request, err
}
