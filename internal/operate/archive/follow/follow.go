// Package follow keeps an archive: it reads the change feed into a folder, for as long as it runs.
//
// It is an ordinary consumer, and the cluster keeps nothing for it. All that it knows is in the folder's files, so it
// may be killed at any instant.
//
// A recorder (recorder.go) fills one generation. Follower (this file) decides which generations run: it starts a new
// one now and then, ends the one before once that has reached the new one's copy, and deletes those that are too old
// (prune.go). After a start, or after damage, it finds where each can go on from (resume.go). One folder has one
// writer (claim.go).
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/operate/archive/folder"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// filePeriod is how often a file is written, even one that only says how far the feed has been read.
	filePeriod = time.Second
	// reviewPeriod is how often the folder is listed.
	reviewPeriod = 5 * time.Second
	// Keep is shared among at least so many generations, and none lasts longer than longestGeneration.
	generationsKept   = 7
	longestGeneration = 24 * time.Hour
)

// Source is what a Follower needs of a client.Client.
type Source interface {
	Follow(context.Context, *pb.ChangesRequest) iter.Seq2[*pb.ChangesResponse, error]
	Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error)
}

// Follower keeps one folder. Set its fields, and call Run.
type Follower struct {
	Client Source
	// Cluster is the cluster's name, if that is known.
	Cluster string
	Dir     string
	// Keep is how long after its start a generation is deleted, if the later ones have the last six sevenths of that.
	Keep time.Duration
	// Warn is told of each fault that the follower goes on from. It is called from any goroutine.
	Warn func(string)

	host     string
	calendar calendar
	counts   counts
	// running has the recorders, oldest first. Only Run's goroutine changes it.
	running atomic.Pointer[[]*recorder]
	// ended has the last sound file of generations that have ended.
	ended map[uint64]*folder.File
	// suspects has the names of the files in which a merge met damage.
	suspects sync.Map
}

// counts are of all that a Follower has done.
type counts struct{ writes, records, bytes, gaps, failures atomic.Int64 }

// Progress is how far an archive is.
type Progress struct {
	// Through is the latest time that can be restored, or zero.
	Through time.Time
	// Copying says that a full copy is under way.
	Copying bool
	// Damaged counts the tenants that the feed leaves out.
	Damaged int
	// Writes and copied Records have been read since the start, and Bytes written. Gaps counts the tenants whose
	// writes the feed could not give, and Failures the faults that Warn was told of.
	Writes, Records, Bytes, Gaps, Failures int64
}

// Progress is safe from any goroutine.
func (f *Follower) Progress() Progress {
	c := &f.counts
	p := Progress{
		Writes: c.writes.Load(), Records: c.records.Load(), Bytes: c.bytes.Load(),
		Gaps: c.gaps.Load(), Failures: c.failures.Load(),
	}
	for _, r := range f.recorders() {
		p.Copying = r.saved().Copied == 0
		if saved := r.restorable(); saved != nil && time.UnixMilli(saved.Through()).After(p.Through) {
			p.Through, p.Damaged = time.UnixMilli(saved.Through()), len(saved.Damaged)
		}
	}
	return p
}

func (f *Follower) recorders() []*recorder { return *cmp.Or(f.running.Load(), new([]*recorder)) }

func (f *Follower) failed(format string, args ...any) {
	f.counts.failures.Add(1)
	f.Warn(fmt.Sprintf(format, args...))
}

// Run returns nil once the context has ended and all that was read is in the folder. It fails only for what no retry
// would mend: a second writer, a folder that is not this cluster's, or a refusal of the token.
func (f *Follower) Run(ctx context.Context) error {
	release, err := f.claim(ctx)
	if err != nil {
		return err
	}
	defer release()
	for ctx.Err() == nil {
		err := f.record(ctx)
		switch {
		case isFinal(err):
			return err
		case err != nil && ctx.Err() == nil:
			f.failed("%v; going on from what the folder has", err)
			pause(ctx, filePeriod)
		}
	}
	return nil
}

func isFinal(err error) bool {
	refusal, refused := errors.AsType[*pb.Error](err)
	return refused && !refusal.Code.Passing() || errors.Is(err, ErrTaken) || errors.Is(err, errOtherCluster)
}

// pause reports false if the context ended first.
func pause(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

// record runs the generations that are unfinished, and their successors, until one fails.
func (f *Follower) record(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	f.ended = map[uint64]*folder.File{} // The folder may have been replaced, and its generations numbered anew.
	running, next, err := f.resume(ctx)
	f.running.Store(new(running))
	if err != nil {
		return err
	}
	for _, r := range running {
		r.start(ctx, fail)
	}
	for reviewed := time.Now(); ; {
		if f.copyIsDue(running) {
			r, err := f.newGeneration(ctx, next)
			if err != nil {
				fail(err)
				break
			}
			r.start(ctx, fail)
			running, next = append(slices.Clone(running), r), next+1
		}
		if len(running) > 1 && running[0].saved().Reaches(running[1].saved()) {
			running[0].stop()
			running = running[1:]
		}
		f.running.Store(new(running))
		if time.Since(reviewed) >= f.prunePeriod() {
			reviewed = time.Now()
			f.prune(running[0].id)
		}
		if !pause(ctx, filePeriod/4) {
			break
		}
	}
	for _, r := range running {
		r.stop()
	}
	return context.Cause(ctx)
}

func (f *Follower) copyIsDue(running []*recorder) bool {
	if len(running) != 1 {
		return len(running) == 0
	}
	saved := running[0].saved()
	period := min(f.Keep/generationsKept, longestGeneration)
	// The next copy should be whole a period after this one began, so that this one can be deleted on time.
	wait := max(period-2*time.Duration(saved.Copied-saved.Started)*time.Millisecond, period/2)
	now, known := f.calendar.earliest()
	return saved.Copied != 0 && (saved.CopyDue || known && now-saved.Copied >= wait.Milliseconds())
}
