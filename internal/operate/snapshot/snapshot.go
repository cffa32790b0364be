// Package snapshot reads all of a tenant's records as they were after one write, while it is being written, and in
// bounded memory.
//
// The replica that gives the first page holds that moment for the rest (core/shard/reads/snapshot_moments.go). If it dies or lets the
// moment go, and the tenant has been written since, the reader must begin again.
package snapshot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Point is a place in a tenant's order.
type Point struct {
	Epoch, Seq uint64
	// Token is that of the write with this Seq.
	Token string
}

// Snapshot is a tenant's records at a point. Pages reads them, and should be called at once.
type Snapshot struct {
	Tenant string
	Point

	reader *Reader
	first  *pb.SnapshotResponse
}

// ErrBroken means that what was begun cannot be finished. Beginning again will do.
var ErrBroken = errors.New("the moment at which the tenant was being read is gone")

// ErrPassedOn means that a region does not answer from its own records. See NewDigestReader.
var ErrPassedOn = errors.New("passes its reads on to the other region")

const (
	attempts      = 8
	passedOnPause = 100 * time.Millisecond
)

// Persist repeats a read for as long as it ends with ErrBroken, within reason.
func Persist(read func() error) error {
	err := read()
	for attempt := 1; attempt < attempts && errors.Is(err, ErrBroken); attempt++ {
		err = read()
	}
	return err
}

// Reader takes snapshots in one region.
type Reader struct {
	client  *client.Client
	region  pb.Region
	digests bool
	timeout time.Duration
}

// NewReader returns a reader of documents.
func NewReader(c *client.Client, region pb.Region) *Reader {
	return &Reader{client: c.In(region), region: region}
}

// NewDigestReader returns a reader that gives pb.RecordDigest in each document's place. A region that is behind, or
// damaged, passes its lists on to the other. Shows takes no such answer, and asks again for as long as given.
func NewDigestReader(c *client.Client, region pb.Region, timeout time.Duration) *Reader {
	return &Reader{client: c.In(region), region: region, digests: true, timeout: timeout}
}

// Shows returns nil if the write that has this token can be read in the region's own records.
func (r *Reader) Shows(ctx context.Context, tenant, token string) error {
	request := &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{
		Tenant: tenant, After: pb.NilIfEmpty(token), Limit: 1,
	}}}
	for began := time.Now(); ; time.Sleep(passedOnPause) {
		response, err := r.client.Do(ctx, request)
		if err != nil || response.AnsweredBy != r.region.Other() {
			return err
		}
		if time.Since(began) >= r.timeout {
			return fmt.Errorf("%s %w", r.region.Name(), ErrPassedOn)
		}
	}
}

func (r *Reader) page(ctx context.Context, request *pb.SnapshotRequest) (*pb.SnapshotResponse, error) {
	request.Digests = r.digests
	response, err := r.client.Do(ctx, &pb.Request{Body: &pb.Request_Snapshot{Snapshot: request}})
	return response.GetSnapshot(), err
}

// Take begins a snapshot at or after a token, which may be empty.
func (r *Reader) Take(ctx context.Context, tenant, after string) (*Snapshot, error) {
	first, err := r.page(ctx, &pb.SnapshotRequest{Tenant: tenant, After: pb.NilIfEmpty(after)})
	if err != nil {
		return nil, err
	}
	return &Snapshot{Tenant: tenant, Point: Point{first.Epoch, first.Seq, first.Token}, reader: r, first: first}, nil
}

// Including begins a snapshot that has every write that the tenant had when it was described.
func (r *Reader) Including(ctx context.Context, t *pb.Tenant) (s *Snapshot, err error) {
	_, err = reach(t, func() (Point, error) {
		s, err = r.Take(ctx, t.Name, t.Token)
		if err != nil {
			return Point{}, err
		}
		return s.Point, nil
	})
	return s, err
}

// reach repeats a read until it shows every write that the tenant had when it was described. The replica that answers
// may be a moment behind.
func reach(t *pb.Tenant, read func() (Point, error)) (Point, error) {
	for pause := 10 * time.Millisecond; pause < 10*time.Second; pause *= 2 {
		p, err := read()
		if err != nil || p.Epoch > t.Epoch || p.Epoch == t.Epoch && p.Seq >= t.Seq {
			return p, err
		}
		time.Sleep(pause)
	}
	return Point{}, fmt.Errorf("its write %d of epoch %d does not show", t.Seq, t.Epoch)
}
