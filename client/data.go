package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Put saves a JSON document.
func (c *Client) Put(
	ctx context.Context, tenant, key string, document []byte, options ...WriteOption,
) (*pb.CommitResponse, error) {
	if len(document) == 0 {
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "the document is empty; to remove a record, use Delete")
	}
	return c.Commit(ctx, tenant, []*pb.Op{{Key: key, Value: document}}, options...)
}

// Delete removes a record, whether or not it exists.
func (c *Client) Delete(ctx context.Context, tenant, key string, options ...WriteOption) (*pb.CommitResponse, error) {
	return c.Commit(ctx, tenant, []*pb.Op{{Key: key}}, options...)
}

// Commit applies all the operations or none. One with no value, add, next or check is a delete. If a condition fails,
// the error is a [pb.Error] whose Failed lists the operations.
func (c *Client) Commit(
	ctx context.Context, tenant string, ops []*pb.Op, options ...WriteOption,
) (*pb.CommitResponse, error) {
	request := &pb.CommitRequest{Tenant: tenant, Ops: ops}
	if err := applyWriteOptions(request, options); err != nil {
		return nil, err
	}
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Commit{Commit: request}})
	if err != nil {
		return nil, err
	}
	saved := response.GetCommit()
	c.tokens.remember(tenant, saved)
	return saved, nil
}

// Get returns a record, or [ErrNotFound].
func (c *Client) Get(ctx context.Context, tenant, key string, options ...ReadOption) (*pb.GetResponse, error) {
	request := &pb.GetRequest{Tenant: tenant, Key: key}
	if err := applyReadOptions(request, options); err != nil {
		return nil, err
	}
	response, err := c.read(ctx, tenant, request.GetAfter(), func(after string) *pb.Request {
		request.After = pb.NilIfEmpty(after)
		return &pb.Request{Body: &pb.Request_Get{Get: request}}
	})
	return response.GetGet(), err
}

// GetMany returns up to 1,000 records in the order of their keys here, all as of one write. One that does not exist is
// marked Absent. It fails with [ErrTooLarge] if they take more than 4 MiB.
func (c *Client) GetMany(
	ctx context.Context, tenant string, keys []string, options ...ReadOption,
) (*pb.GetManyResponse, error) {
	var chosen pb.GetRequest
	if err := applyReadOptions(&chosen, options); err != nil {
		return nil, err
	}
	response, err := c.read(ctx, tenant, chosen.GetAfter(), func(after string) *pb.Request {
		request := &pb.GetManyRequest{Tenant: tenant, Keys: keys, After: pb.NilIfEmpty(after), WaitMs: chosen.WaitMs}
		request.Latest = chosen.Latest
		return &pb.Request{Body: &pb.Request_GetMany{GetMany: request}}
	})
	return response.GetGetMany(), err
}

// List returns one page of a tenant's records, in key order or in reverse.
func (c *Client) List(ctx context.Context, request *pb.ListRequest) (*pb.ListResponse, error) {
	if err := checkGuard("After", request.After); err != nil {
		return nil, err
	}
	request = request.CloneVT()
	if request.Snapshot && request.Cursor != "" { // It is as of the first page, whatever the client has written since.
		response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_List{List: request}})
		return response.GetList(), err
	}
	response, err := c.read(ctx, request.Tenant, request.GetAfter(), func(after string) *pb.Request {
		request.After = pb.NilIfEmpty(after)
		return &pb.Request{Body: &pb.Request_List{List: request}}
	})
	return response.GetList(), err
}

// Records yields the records whose keys have the prefix, in key order. Each page is read at or after the one
// before it, and after the client's own writes; together they are not one [Client.Snapshot]. If a failover undoes
// another program's write that a page has shown, it ends with [ErrTrimmed]; then begin again.
func (c *Client) Records(ctx context.Context, tenant, prefix string) iter.Seq2[*pb.Record, error] {
	return c.walk(ctx, &pb.ListRequest{Tenant: tenant, Prefix: prefix, Limit: limits.PageItems})
}

// walk yields the records of every page of a list. Each later page is read at or after the one before it, and after
// the client's own writes. Those of a snapshot are as of the first.
func (c *Client) walk(ctx context.Context, first *pb.ListRequest) iter.Seq2[*pb.Record, error] {
	return func(yield func(*pb.Record, error) bool) {
		var page *pb.ListResponse
		var shown []write // the client's writes as the page before was asked for
		pages(func(cursor string) (_ []*pb.Record, _ string, err error) {
			written := c.tokens.of(first.Tenant)
			request := first.CloneVT()
			request.Cursor = cursor
			switch {
			case page == nil || request.Snapshot:
				page, err = c.List(ctx, request)
			case slices.Equal(written, shown):
				request.After = pb.NilIfEmpty(page.Token)
				page, err = c.List(ctx, request)
				err = c.endOfWalk(ctx, request, err)
			default:
				page, err = untilOneRegionAnswers(ctx, func() (*pb.ListResponse, error) {
					return c.listAfterOwnWrites(ctx, request, page)
				})
			}
			shown = written
			return page.GetItems(), page.GetNext(), c.orUnconfirmed(err, page.GetUnconfirmed())
		})(yield)
	}
}

// Snapshot yields the records whose keys have the prefix, in key order and all as of one write. It ends with
// [ErrTrimmed] if the node that holds the snapshot has given it up, as after a pause of 30 s; then begin again.
func (c *Client) Snapshot(
	ctx context.Context, tenant, prefix string, options ...ReadOption,
) iter.Seq2[*pb.Record, error] {
	return pages(func(cursor string) ([]*pb.Record, string, error) {
		var chosen pb.GetRequest
		if err := applyReadOptions(&chosen, options); err != nil {
			return nil, "", err
		}
		page, err := c.List(ctx, &pb.ListRequest{
			Tenant: tenant, Prefix: prefix, Cursor: cursor, Limit: limits.PageItems,
			Snapshot: true, After: chosen.After, Latest: chosen.Latest,
		})
		return page.GetItems(), page.GetNext(), c.orUnconfirmed(err, page.GetUnconfirmed())
	})
}

// listAfterOwnWrites reads a page after both the page before and the client's writes. A read takes only one token, so
// it is given the later of the two. That stands for the other unless a takeover has come between them, which the same
// region is then asked.
func (c *Client) listAfterOwnWrites(
	ctx context.Context, request *pb.ListRequest, before *pb.ListResponse,
) (*pb.ListResponse, error) {
	probe := probeOf(request)
	own, err := c.List(ctx, probe)
	if err != nil {
		return nil, err
	}
	request.After, probe.After = pb.NilIfEmpty(own.Token), pb.NilIfEmpty(before.Token)
	if cmp.Or(cmp.Compare(own.Epoch, before.Epoch), cmp.Compare(own.Seq, before.Seq)) < 0 {
		request.After, probe.After = probe.After, request.After
	}
	began := time.Now()
	result, err := c.do(ctx, Call{Request: &pb.Request{Body: &pb.Request_List{List: request}}})
	if err == nil {
		err = c.askAgain(ctx, result, time.Since(began), &pb.Request{Body: &pb.Request_List{List: probe}})
	}
	if err != nil {
		return nil, c.endOfWalk(ctx, request, err)
	}
	return result.Response.GetList(), nil
}

// probeOf returns a request for the first record of a page, after the client's own writes.
func probeOf(request *pb.ListRequest) *pb.ListRequest {
	probe := request.CloneVT() // A cursor is good only with its own index and bounds.
	probe.Limit = 1
	probe.After = nil
	return probe
}

// endOfWalk returns the error for a page that was read with another page's token. That token may name anybody's
// write, so the client reports it as cut off only if one of its own is.
func (c *Client) endOfWalk(ctx context.Context, request *pb.ListRequest, err error) error {
	if !cutOff(err) {
		return err
	}
	if _, own := c.List(ctx, probeOf(request)); cutOff(own) {
		return own
	}
	return pb.Errorf(pb.Code_CODE_TRIMMED,
		"a failover has undone a write that an earlier page showed; begin the list again")
}

// CreateTenant returns once the tenant's owner can write it. It is safe to repeat, and its one option is
// [IdempotencyKey]. Give it a key that names the customer's sign-up. If a takeover undoes the creation, only that key
// tells a repeat from another customer who has chosen the same name. Without it the stranded writes go by the name,
// as their retries would, and replay into the repeat. Secrets, a quota, and what the tenant's own tokens wrote do not.
func (c *Client) CreateTenant(
	ctx context.Context, name string, home pb.Region, options ...WriteOption,
) (*pb.CreateTenantResponse, error) {
	key, err := onlyKey(options)
	if err != nil {
		return nil, err
	}
	request := &pb.CreateTenantRequest{Tenant: name, Home: home, IdempotencyKey: pb.NilIfEmpty(key), ByName: key == ""}
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: request}})
	if made := response.GetCreateTenant().GetMade(); made != nil {
		c.tokens.remember(name, made)
	}
	return response.GetCreateTenant(), err
}

// Tenant returns a tenant as the region that answers knows it. Like any read, it waits for the client's own writes.
func (c *Client) Tenant(ctx context.Context, name string) (*pb.Tenant, error) {
	response, err := c.read(ctx, name, "", func(after string) *pb.Request {
		return &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{
			Tenant: name, After: pb.NilIfEmpty(after),
		}}}
	})
	return response.GetTenant(), err
}

// SetQuota limits the bytes of keys and documents that a tenant may hold. Nil lifts its own quota, and leaves
// it the cluster's default. It needs an admin's token.
func (c *Client) SetQuota(ctx context.Context, name string, maxBytes *uint64) (*pb.Tenant, error) {
	response, err := c.Do(ctx, &pb.Request{
		Body: &pb.Request_SetQuota{SetQuota: &pb.SetQuotaRequest{Tenant: name, MaxBytes: maxBytes}},
	})
	return response.GetTenant(), err
}

// Tenants yields the tenants that a region owns, or all of them if owner is zero.
func (c *Client) Tenants(ctx context.Context, owner pb.Region) iter.Seq2[*pb.Tenant, error] {
	return pages(func(cursor string) ([]*pb.Tenant, string, error) {
		request := &pb.ListTenantsRequest{Owner: owner, Cursor: cursor, Limit: limits.PageItems}
		response, err := c.list(ctx, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: request}})
		return response.GetListTenants().GetItems(), response.GetListTenants().GetNext(), err
	})
}

// ReadLog returns one page of a log.
func (c *Client) ReadLog(ctx context.Context, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_ReadLog{ReadLog: request}})
	return response.GetReadLog(), err
}

// pages yields the items of every page. An error is the last thing that it yields.
func pages[T any](fetch func(cursor string) (items []*T, next string, err error)) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		unconfirmed := false
		for cursor := ""; ; {
			items, next, err := fetch(cursor)
			if errors.Is(err, ErrUnconfirmed) {
				unconfirmed = true
			} else if err != nil {
				yield(nil, err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			cursor = next
			if cursor == "" {
				break
			}
		}
		if unconfirmed {
			yield(nil, ErrUnconfirmed)
		}
	}
}
