package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// partsAtOnce of a tenant are read side by side. Each holds at most two pages.
const partsAtOnce = 6

// Pages yields what prepare makes of each page of a snapshot, in the order of the keys. Several pages are read and
// prepared at a time. An error is the last thing that it yields.
func Pages[T any](ctx context.Context, s *Snapshot, prepare func(puts []*pb.Op) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		if !yield(prepare(s.first.Ops), nil) || s.first.Next == "" {
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		p := &pager[T]{Snapshot: s, prepare: prepare, parts: make(chan chan T, partsAtOnce-1)}
		p.reading, ctx = errgroup.WithContext(ctx)
		p.reading.Go(func() error { return p.beginParts(ctx) })
		for part := range p.parts {
			for prepared := range receiveAll(ctx, part) {
				if !yield(prepared, nil) {
					return
				}
			}
		}
		interrupted := ctx.Err()
		if err := cmp.Or(p.reading.Wait(), interrupted); err != nil {
			yield(*new(T), err)
		}
	}
}

// receiveAll ends when the channel is closed, and gives nothing once the context has ended.
func receiveAll[T any](ctx context.Context, from <-chan T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for ctx.Err() == nil {
			select {
			case value, open := <-from:
				if !open || !yield(value) {
					return
				}
			case <-ctx.Done():
			}
		}
	}
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// pager reads what follows a first page. A part is a range of keys, and its channel is closed only if all of it was
// read.
type pager[T any] struct {
	*Snapshot
	prepare func([]*pb.Op) T
	reading *errgroup.Group
	parts   chan chan T
}

// beginParts reads the page after the last bound itself, since that tells of further parts.
func (p *pager[T]) beginParts(ctx context.Context) error {
	defer close(p.parts)
	for start, bounds := p.first.Next, p.first.Ahead; start != ""; {
		part := make(chan T, 1)
		if err := send(ctx, p.parts, part); err != nil {
			return err
		}
		if len(bounds) > 0 {
			from, to := start, bounds[0]
			p.reading.Go(func() error { return p.readPart(ctx, from, to, part) })
			start, bounds = to, bounds[1:]
			continue
		}
		page, err := p.page(ctx, start, "")
		if err != nil {
			return err
		}
		part <- p.prepare(page.Ops)
		close(part)
		start, bounds = page.Next, page.Ahead
	}
	return nil
}

func (p *pager[T]) readPart(ctx context.Context, start, end string, part chan<- T) error {
	for start != "" {
		page, err := p.page(ctx, start, end)
		if err != nil {
			return err
		}
		if err := send(ctx, part, p.prepare(page.Ops)); err != nil {
			return err
		}
		start = page.Next
	}
	close(part)
	return nil
}

func (s *Snapshot) page(ctx context.Context, start, end string) (*pb.SnapshotResponse, error) {
	page, err := s.reader.page(ctx, &pb.SnapshotRequest{
		Tenant: s.Tenant, Moment: pb.NilIfEmpty(s.first.Moment), Start: pb.NilIfEmpty(start), End: pb.NilIfEmpty(end),
	})
	if errors.Is(err, client.ErrTrimmed) || errors.Is(err, client.ErrStranded) || errors.Is(err, client.ErrLost) {
		return nil, fmt.Errorf("%w: %w", ErrBroken, err)
	}
	return page, err
}
