package past

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/internal/operate/archive"
	"tidewell.dev/homeport/internal/operate/archive/event"
	"tidewell.dev/homeport/internal/operate/archive/folder"
)

// Moment tells of a backup that was made from an archive.
type Moment struct {
	// Seqs has the write that each of its tenants is as of.
	Seqs map[string]uint64
	// LeftOut says which tenants it lacks, and why.
	LeftOut []error
}

// ErrNoTenant means that a tenant which was asked for did not exist at the time.
var ErrNoTenant = errors.New("it did not exist then")

// mostWorkers bounds the memory of a backup of all tenants. Each worker takes a range of names.
const mostWorkers = 8

// backup is one call of Backup.
type backup struct {
	at   int64
	last *folder.File
	// links are the generation's. Only the first bearing ones can have events up to the time.
	links   []link
	bearing int
	// next opens the following generation, which only a hole calls for.
	next     func() *generation
	progress func(int)

	mu       sync.Mutex
	composer *archive.Composer
	seqs     map[string]uint64
	// leftOut is by its text, since many tenants may meet one hole.
	leftOut map[string]error
}

// Backup writes the named tenants as they were at a time, or all that existed then. It calls progress after each.
func (a *Archive) Backup(ctx context.Context, to io.Writer, at time.Time, names []string, progress func(int)) (*Moment, error) {
	g, err := a.generationAt(at.UnixMilli())
	if err != nil {
		return nil, err
	}
	defer g.close()
	next := &generation{}
	defer func() { next.close() }()
	b := &backup{
		at: at.UnixMilli(), last: g.last, links: g.links, bearing: len(g.links), progress: progress,
		seqs: map[string]uint64{}, leftOut: map[string]error{},
	}
	b.next = sync.OnceValue(func() *generation {
		next = a.after(g)
		return next
	})
	if later := slices.IndexFunc(g.links, func(l link) bool { return l.after >= b.at+event.ToleranceMs }); later >= 0 {
		b.bearing = later
	}
	err = archive.Compose(to, at, func(c *archive.Composer) error {
		b.composer = c
		if len(names) > 0 {
			return b.addNamed(ctx, names)
		}
		return b.addAll(ctx)
	})
	moment := &Moment{Seqs: b.seqs}
	for _, text := range slices.Sorted(maps.Keys(b.leftOut)) {
		moment.LeftOut = append(moment.LeftOut, b.leftOut[text])
	}
	return moment, err
}

func (b *backup) addNamed(ctx context.Context, names []string) error {
	w := b.newWorker()
	defer w.records.close()
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if err := errors.Join(ctx.Err(), w.add(name, ErrNoTenant)); err != nil {
			return err
		}
	}
	return nil
}

func (b *backup) addAll(ctx context.Context) error {
	bounds := b.bounds(min(runtime.GOMAXPROCS(0), mostWorkers))
	working, ctx := errgroup.WithContext(ctx)
	for i := range len(bounds) - 1 {
		w := b.newWorker()
		working.Go(func() error {
			defer w.records.close()
			return w.addRange(ctx, bounds[i], bounds[i+1])
		})
	}
	return working.Wait()
}

// bounds cuts all names into ranges that have about as many blocks each.
func (b *backup) bounds(ranges int) []string {
	var firsts []string
	for _, l := range b.links[:b.bearing] {
		if l.reader != nil {
			firsts = append(firsts, l.reader.FirstOfEachBlock()...)
		}
	}
	slices.Sort(firsts)
	bounds := []string{""}
	for i := 1; i < ranges && len(firsts) > 0; i++ {
		bounds = append(bounds, firsts[i*len(firsts)/ranges])
	}
	return append(slices.Compact(bounds), folder.PastEveryTenant)
}

func (b *backup) leaveOut(why error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.leftOut[why.Error()] = why
}

// worker works out one tenant after another, with readers of its own.
type worker struct {
	*backup
	links []link
	// witnesses returns the links that come after those which bear on the time.
	witnesses func() []link
	records   *records
}

func (b *backup) newWorker() *worker {
	w := &worker{backup: b, links: fork(b.links[:b.bearing]), records: newRecords()}
	w.witnesses = sync.OnceValue(func() []link { return fork(slices.Concat(b.links[b.bearing:], b.next().links)) })
	return w
}

func fork(links []link) []link {
	links = slices.Clone(links)
	for i, l := range links {
		if l.reader != nil {
			links[i].reader = l.reader.Fork()
		}
	}
	return links
}

// addRange takes the names after one, up to and including another.
func (w *worker) addRange(ctx context.Context, name, through string) (err error) {
	for ctx.Err() == nil {
		name, err = w.tenantAfter(name)
		if err != nil || name > through || name == folder.PastEveryTenant {
			return err
		}
		if err := w.add(name, nil); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// tenantAfter returns the next name that the links have, or that the feed has left out.
func (w *worker) tenantAfter(name string) (string, error) {
	first := folder.PastEveryTenant
	for damaged := range w.last.Damaged {
		if damaged > name {
			first = min(first, damaged)
		}
	}
	for _, l := range w.links {
		next, err := folder.PastEveryTenant, error(l.hole)
		if l.reader != nil {
			next, err = l.reader.TenantAfter(name)
		}
		hole, isHole := errors.AsType[*folder.Hole](err)
		if err != nil && !isHole {
			return "", err
		}
		if isHole && l.after < w.at {
			w.leaveOut(fmt.Errorf("%w for any tenant that began in it: %w", ErrNotKept, hole))
		}
		first = min(first, next)
	}
	return first, nil
}

// add takes what is wrong with a tenant that did not exist at the time, which may be nothing.
func (w *worker) add(name string, ifAbsent error) error {
	t := &tenantAt{at: w.at, records: w.records}
	if err := w.records.clear(); err != nil {
		return err
	}
	err := visit(w.links, name, t)
	if err == nil && t.doubt != nil && t.broken == nil && !t.ended {
		err = visit(w.witnesses(), name, witness{t})
	}
	if err != nil {
		return fmt.Errorf("tenant %s: %w", name, err)
	}
	flaw := t.verdict(name, w.last)
	if flaw == nil && t.settings != nil {
		return w.compose(name, t)
	}
	if flaw == nil {
		flaw = ifAbsent
	}
	if flaw != nil {
		w.leaveOut(fmt.Errorf("tenant %s: %w", name, flaw))
	}
	return nil
}

func (w *worker) compose(name string, t *tenantAt) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seqs[name] = t.point.Seq
	w.progress(len(w.seqs))
	if err := w.composer.Tenant(t.settings, t.point); err != nil {
		return err
	}
	return w.records.each(name, w.composer.Line)
}
