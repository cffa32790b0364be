// Package snapshot reads all of a tenant's records as they were after one write, while it is being written.
//
// The cluster keeps nothing open for it. Each page of a list shows one prefix of the tenant's order,
// and names it. If all pages name the same, they are a snapshot. If not, the log has the writes
// between the first page's prefix and the last's, and applying those in order brings every page up to
// the last: a write that a page had already seen is either applied again, or overwritten by a later one.
package snapshot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Point is a place in a tenant's order.
type Point struct {
	Epoch, Seq uint64
	// Token is that of the write with this Seq.
	Token string
}

// Snapshot is a tenant's records at a point.
type Snapshot struct {
	Tenant string
	Point
	Records map[string][]byte
}

// ErrBroken means that the writes between two points are not all in one log: the tenant changed
// owner between them, or the log was trimmed. Starting again will do.
var ErrBroken = errors.New("the tenant's owner changed, or its log was trimmed, while it was read")

// ErrPassedOn means that a region does not answer from its own records. See Reader.Only.
var ErrPassedOn = errors.New("passes its reads on to the other region")

const (
	attempts      = 8
	passedOnPause = 100 * time.Millisecond
)

// Reader takes snapshots.
type Reader struct {
	client *client.Client
	shards int
	// only is the region whose own records must answer, or zero.
	only    pb.Region
	timeout time.Duration
}

// NewReader returns a reader that goes wherever the client does.
func NewReader(ctx context.Context, c *client.Client) (*Reader, error) {
	status, err := c.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return nil, err
	}
	return &Reader{client: c, shards: int(status.ShardCount)}, nil
}

// In returns a reader that asks only one region.
func (r *Reader) In(region pb.Region) *Reader {
	return &Reader{client: r.client.In(region), shards: r.shards}
}

// Only returns a reader of one region's own records. A region that is behind, or damaged, passes its reads on to the other.
// This reader takes no such answer, and asks again for as long as given.
func (r *Reader) Only(region pb.Region, timeout time.Duration) *Reader {
	return &Reader{client: r.client.In(region), shards: r.shards, only: region, timeout: timeout}
}

func (r *Reader) list(ctx context.Context, request *pb.ListRequest) (*pb.ListResponse, error) {
	if !r.only.Valid() {
		return r.client.List(ctx, request)
	}
	for began := time.Now(); ; time.Sleep(passedOnPause) {
		response, err := r.client.Do(ctx, &pb.Request{Body: &pb.Request_List{List: request.CloneVT()}})
		if err != nil || response.AnsweredBy != r.only.Other() {
			return response.GetList(), err
		}
		if time.Since(began) >= r.timeout {
			return nil, fmt.Errorf("%s %w", r.only.Name(), ErrPassedOn)
		}
	}
}

// Shows returns nil if the write that has this token can be read.
func (r *Reader) Shows(ctx context.Context, tenant, token string) error {
	_, err := r.list(ctx, &pb.ListRequest{Tenant: tenant, After: token, Limit: 1})
	return err
}

// Take returns a snapshot at or after a token, which may be empty.
func (r *Reader) Take(ctx context.Context, tenant, after string) (s *Snapshot, err error) {
	for attempt := range attempts {
		var last Point
		s, last, err = r.pages(ctx, tenant, after, attempt == 0)
		if err == nil && attempt == 0 && last.Seq != s.Seq {
			// The first page's write may be hours back in the log. Now that there is a recent one, start from that.
			after = last.Token
			continue
		}
		if err == nil {
			err = r.Advance(ctx, s, last)
		}
		if !errors.Is(err, ErrBroken) && !errors.Is(err, client.ErrStranded) && !errors.Is(err, client.ErrLost) {
			break
		}
		after = ""
	}
	if err != nil {
		return nil, fmt.Errorf("read tenant %s: %w", tenant, err)
	}
	return s, nil
}

// Including returns a snapshot that has every write that the tenant had when it was described.
func (r *Reader) Including(ctx context.Context, t *pb.Tenant) (*Snapshot, error) {
	for pause := 10 * time.Millisecond; pause < 10*time.Second; pause *= 2 {
		s, err := r.Take(ctx, t.Name, "")
		switch {
		case errors.Is(err, client.ErrTenantNotFound): // the other region has just created it
		case err != nil:
			return nil, err
		case s.Epoch > t.Epoch || s.Epoch == t.Epoch && s.Seq >= t.Seq:
			return s, nil
		}
		time.Sleep(pause) // the replica that answered is a moment behind
	}
	return nil, fmt.Errorf("read tenant %s: its write %d of epoch %d does not show", t.Name, t.Seq, t.Epoch)
}

// pages lists the records. The snapshot has the first page's point, and last is the last page's.
// With stopIfWritten it gives up at the first page that shows a later write.
func (r *Reader) pages(ctx context.Context, tenant, after string, stopIfWritten bool) (s *Snapshot, last Point, _ error) {
	request := &pb.ListRequest{Tenant: tenant, After: after, Limit: limits.PageItems}
	for {
		page, err := r.list(ctx, request)
		if err != nil {
			return nil, last, err
		}
		last = (Point{page.Epoch, page.Seq, page.Token})
		if s == nil {
			s = &Snapshot{Tenant: tenant, Point: last, Records: map[string][]byte{}}
		}
		for _, record := range page.Items {
			s.Records[record.Key] = record.Value
		}
		if page.Next == "" || stopIfWritten && last.Seq != s.Seq {
			return s, last, nil
		}
		// With the token, no page is older than the one before, and a takeover that undid that one shows.
		request.Cursor, request.After = page.Next, page.Token
	}
}

// Advance applies the log to a snapshot, up to a later point. After an error the snapshot is of no use.
func (r *Reader) Advance(ctx context.Context, s *Snapshot, to Point) error {
	if to.Seq == s.Seq {
		s.Point = to
		return nil
	}
	from, _ := ownership.ParseToken(s.Tenant, s.Token)
	end, _ := ownership.ParseToken(s.Tenant, to.Token)
	if from.Origin != end.Origin {
		return ErrBroken
	}
	request := &pb.ReadLogRequest{
		Origin: end.Origin, Shard: pb.ShardOf(s.Tenant, r.shards), After: &from.Offset, Limit: limits.PageItems, WaitMs: 5000,
	}
	for *request.After < end.Offset {
		page, err := r.client.ReadLog(ctx, request)
		if refusal := (*pb.Error)(nil); errors.Is(err, client.ErrLost) && errors.As(err, &refusal) && refusal.Token != "" {
			request.Mark = refusal.Token // The log has had a loss. Whether that touches this tenant, its seqs and its token tell.
			page, err = r.client.ReadLog(ctx, request)
		}
		if errors.Is(err, client.ErrTrimmed) || err == nil && len(page.Items) == 0 {
			return ErrBroken
		}
		if err != nil {
			return err
		}
		request.Mark = page.Mark
		for _, e := range page.Items {
			request.After = &e.Offset
			if e.Tenant == s.Tenant && e.Kind == "write" && e.Offset <= end.Offset && !s.apply(e) {
				return ErrBroken
			}
		}
	}
	if s.Seq != to.Seq {
		return ErrBroken
	}
	s.Point = to
	// Offsets mean what they did only if no takeover or loss has cut the log since. The token knows.
	return r.Shows(ctx, s.Tenant, to.Token)
}

// apply reports false unless the write is the next in the tenant's order.
func (s *Snapshot) apply(write *pb.LogEntry) bool {
	if write.Stranded || write.Seq != s.Seq+1 {
		return false
	}
	for _, op := range write.Ops {
		if len(op.Value) == 0 {
			delete(s.Records, op.Key)
		} else {
			s.Records[op.Key] = op.Value
		}
	}
	s.Seq = write.Seq
	return true
}
