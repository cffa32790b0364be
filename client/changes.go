package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// followPause is left after a page has been refused, through all the client's own attempts.
const followPause = 250 * time.Millisecond

// Changes returns one page of the change feed, from either region.
func (c *Client) Changes(ctx context.Context, request *pb.ChangesRequest) (*pb.ChangesResponse, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Changes{Changes: request}})
	return response.GetChanges(), err
}

// Follow yields the pages of the change feed from a request's cursor on, and outlasts any outage. Apply each page's
// items in order, and store its Next with their effects, even if it has none. After a page that says Undone, drop the
// tenants that the cluster no longer has. A page says Unconfirmed, and never CaughtUp, while no region that holds its
// lease answers. It ends with an error: the context's, or a refusal that no retry would end, such as ErrTrimmed for
// FailOnGap. With FromNow, the first page is empty, and the feed has every write that is made after it has come.
func (c *Client) Follow(ctx context.Context, request *pb.ChangesRequest) iter.Seq2[*pb.ChangesResponse, error] {
	return func(yield func(*pb.ChangesResponse, error) bool) {
		q := cmp.Or(request.CloneVT(), &pb.ChangesRequest{})
		q.WaitMs = cmp.Or(q.WaitMs, uint32(limits.FeedWait.Milliseconds()))
		q.Limit = cmp.Or(q.Limit, limits.PageItems)
		for {
			page, err := c.Changes(ctx, q)
			refusal, _ := errors.AsType[*pb.Error](err)
			if refusal.GetCode().Passing() && ctx.Err() == nil && c.ctx.Err() == nil {
				time.Sleep(followPause)
				continue
			}
			if !yield(page, err) || err != nil {
				return
			}
			q.Cursor = page.Next
		}
	}
}
