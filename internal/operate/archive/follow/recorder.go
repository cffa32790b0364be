package follow

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewell.dev/homeport/internal/operate/archive/folder"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// recorder fills one generation. A goroutine for each partition of the feed adds pages to the batch (batch.go), one
// makes a file of the batch every second, and one tidies the files (tidy.go).
//
// A file has just the pages that lead to its cursors. So whatever is lost with the process is read again, and nothing
// is in a chain twice.
type recorder struct {
	*Follower
	id uint64

	mu sync.Mutex
	// batch is what the next file will have. Readers wait on taken while it is full.
	batch *batch
	taken *sync.Cond
	// chain has the files that are durable, and durable is the summary of its last.
	chain   folder.Chain
	durable folder.Summary
	// number is the highest that a file has had, or is being given.
	number uint64

	// lacksRoom says that the folder's disk was full when the last file was to be written.
	lacksRoom atomic.Bool

	// full wakes the writer of files early.
	full    chan struct{}
	cancel  context.CancelFunc
	working sync.WaitGroup
}

func (f *Follower) newRecorder(id, number uint64, chain folder.Chain, summary folder.Summary) *recorder {
	summary.Cluster, summary.Host = f.Cluster, f.host
	r := &recorder{
		Follower: f, id: id, number: number, chain: chain, durable: summary,
		batch: newBatch(summary), full: make(chan struct{}, 1),
	}
	r.taken = sync.NewCond(&r.mu)
	return r
}

// saved returns the summary of the last file.
func (r *recorder) saved() folder.Summary {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.durable
}

// restorable returns the summary of the last file that every tenant can be restored from, or nil.
func (r *recorder) restorable() *folder.Summary {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := r.chain.Unbroken().Last(); last != nil && last.Copied != 0 {
		return &last.Summary
	}
	return nil
}

// start calls fail with whatever ends the work, before stop does.
func (r *recorder) start(ctx context.Context, fail func(error)) {
	ctx, r.cancel = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.taken.Broadcast()
	})
	run := func(work func(context.Context) error) {
		r.working.Go(func() {
			if err := work(ctx); err != nil && ctx.Err() == nil {
				fail(err)
			}
		})
	}
	for partition, part := range r.durable.Parts {
		q := &pb.ChangesRequest{
			Cursor: part.Cursor, Partition: uint32(partition), Partitions: uint32(len(r.durable.Parts)),
			WaitMs: uint32(filePeriod.Milliseconds() / 2), ForArchive: true,
		}
		run(func(ctx context.Context) error { return r.read(ctx, q) })
	}
	run(r.writeFiles)
	run(r.tidy)
}

func (r *recorder) stop() {
	r.cancel()
	r.working.Wait()
}

func (r *recorder) read(ctx context.Context, q *pb.ChangesRequest) error {
	var page pageOfLines
	for changes, err := range r.Client.Follow(ctx, q) {
		if err != nil {
			return err
		}
		r.mu.Lock()
		before := r.batch.summary.Parts[q.Partition].Through
		damaged := r.batch.summary.Damaged
		r.mu.Unlock()
		page.spell(changes, &r.calendar, before, damaged)
		r.add(ctx, int(q.Partition), &page)
	}
	return nil
}

func (r *recorder) add(ctx context.Context, partition int, page *pageOfLines) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.batch.isFull() && ctx.Err() == nil {
		select {
		case r.full <- struct{}{}:
		default:
		}
		r.taken.Wait()
	}
	if r.batch.summary.Copied != 0 {
		r.counts.gaps.Add(page.undated)
	}
	r.counts.writes.Add(page.writes)
	r.counts.records.Add(page.records)
	r.batch.add(partition, page)
}

// writeFiles writes a last one when the context has ended.
func (r *recorder) writeFiles(ctx context.Context) error {
	ticker := time.NewTicker(filePeriod)
	defer ticker.Stop()
	spare := &batch{}
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-r.full:
		case <-ctx.Done():
		}
		if errors.Is(context.Cause(ctx), ErrTaken) {
			return nil
		}
		r.mu.Lock()
		taken := r.batch
		r.batch = spare.follow(taken.summary)
		r.taken.Broadcast()
		r.mu.Unlock()
		if err := r.persist(ctx, taken); err != nil {
			return err
		}
		spare = taken
	}
	return nil
}

// persist tries until it succeeds. Meanwhile the next batch fills, and then the feed waits.
func (r *recorder) persist(ctx context.Context, b *batch) error {
	for attempt := 0; ; attempt++ {
		err := r.write(b)
		r.lacksRoom.Store(errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
		switch _, isHole := errors.AsType[*folder.Hole](err); {
		case err == nil || isHole:
			return err
		case errors.Is(err, fs.ErrExist):
			return ErrTaken
		case attempt%attemptsAWarning == 0:
			r.failed("the archive cannot be written, and waits until it can: %v", err)
		}
		if !pause(ctx, filePeriod) {
			return err
		}
	}
}

const attemptsAWarning = 60

func (r *recorder) write(b *batch) error {
	r.mu.Lock()
	r.number++ // A name is used once, even by a file that fails.
	name, summary := folder.Name{Generation: r.id, Number: r.number}, b.summary
	summary.After = 0
	last := r.chain.Last()
	r.mu.Unlock()
	if last != nil {
		summary.After = last.Name.Number
		if err := last.StillExists(); err != nil { // An empty folder may have taken the place of this one.
			return err
		}
	}
	file, err := folder.Write(r.Dir, name, summary, func(w *folder.Writer) error {
		for _, tenant := range slices.Sorted(maps.Keys(b.tenants)) {
			for lines := range b.linesOf(tenant) {
				if err := w.Add(tenant, lines); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.counts.bytes.Add(file.Size)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chain, r.durable = append(r.chain, folder.Link{File: file}), file.Summary
	return nil
}
