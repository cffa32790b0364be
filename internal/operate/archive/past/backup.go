package past

import (
	"cmp"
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
	"tidewell.dev/homeport/internal/operate/snapshot"
)

// Moment tells of a backup that was made from an archive.
type Moment struct {
	// Seqs has the write that each of its tenants is as of.
	Seqs map[string]uint64
	// LeftOut says which tenants it lacks, and why.
	LeftOut []error
	// LaterReplays is for the archive.Backup.
	LaterReplays map[string][]archive.Replay
}

// ErrNoTenant means that a tenant which was asked for did not exist at the time.
var ErrNoTenant = errors.New("it did not exist then")

// mostWorkers bounds the memory of a backup of all tenants. Each worker takes a range of names.
const mostWorkers = 8

// backup is one call of Backup.
type backup struct {
	at int64
	// sources are the chains that have the time. A tenant comes from the first that has it whole.
	sources  []*source
	progress func(int)

	mu       sync.Mutex
	composer *archive.Composer
	points   map[string]snapshot.Point
	// leftOut is by its text, since many tenants may meet one hole.
	leftOut map[string]error
}

// source is a chain that has the time.
type source struct {
	*generation
	// bearing counts the first links, which alone can have events up to the time.
	bearing int
	// next opens the following generation, which only a hole calls for.
	next func() *generation
}

// Backup writes the named tenants as they were at a time, or all that existed then. It calls progress after each.
func (a *Archive) Backup(ctx context.Context, to io.Writer, at time.Time, names []string, progress func(int)) (*Moment, error) {
	b := &backup{
		at: at.UnixMilli(), progress: progress, points: map[string]snapshot.Point{}, leftOut: map[string]error{},
	}
	generations, err := a.generationsAt(b.at)
	for _, g := range generations {
		defer g.close()
		next := &generation{}
		defer func() { next.close() }()
		s := &source{generation: g, bearing: len(g.links)}
		s.next = sync.OnceValue(func() *generation {
			next = a.after(g)
			return next
		})
		if later := slices.IndexFunc(g.links, func(l link) bool { return l.after >= b.at+event.ToleranceMs }); later >= 0 {
			s.bearing = later
		}
		b.sources = append(b.sources, s)
	}
	if err != nil {
		return nil, err
	}
	err = archive.Compose(to, at, func(c *archive.Composer) error {
		b.composer = c
		if len(names) > 0 {
			return b.addNamed(ctx, names)
		}
		return b.addAll(ctx)
	})
	moment := &Moment{Seqs: map[string]uint64{}}
	for name, point := range b.points {
		moment.Seqs[name] = point.Seq
	}
	if err == nil {
		moment.LaterReplays, err = a.laterReplays(ctx, b.at, b.points, names)
	}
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
	for _, l := range b.sources[0].links[:b.sources[0].bearing] {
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
	readings []reading
	records  *records
}

// reading is a worker's readers of a source.
type reading struct {
	// leftOut is the Summary.Damaged of the last link that has one.
	leftOut map[string]int64
	links   []link
	// witnesses returns the links that come after those which bear on the time.
	witnesses func() []link
}

func (b *backup) newWorker() *worker {
	w := &worker{backup: b, records: newRecords()}
	for _, s := range b.sources {
		witnesses := sync.OnceValue(func() []link { return fork(slices.Concat(s.links[s.bearing:], s.next().links)) })
		r := reading{links: fork(s.links[:s.bearing]), witnesses: witnesses}
		for _, l := range r.links {
			if l.reader != nil {
				r.leftOut = l.reader.Damaged
			}
		}
		w.readings = append(w.readings, r)
	}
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

// tenantAfter returns the next name that any source has.
func (w *worker) tenantAfter(name string) (string, error) {
	first := folder.PastEveryTenant
	var hiding [][]*folder.Hole
	for _, r := range w.readings {
		next, holes, err := r.tenantAfter(name, w.at)
		if err != nil {
			return "", err
		}
		first = min(first, next)
		if len(holes) > 0 {
			hiding = append(hiding, holes)
		}
	}
	if len(hiding) == len(w.readings) {
		for _, hole := range hiding[0] {
			w.leaveOut(fmt.Errorf("%w for any tenant that began in it: %w", ErrNotKept, hole))
		}
	}
	return first, nil
}

// tenantAfter returns the next name that the links have, or that the feed has left out, and the holes that may hide an
// earlier one.
func (r reading) tenantAfter(name string, at int64) (first string, holes []*folder.Hole, _ error) {
	first = folder.PastEveryTenant
	for damaged := range r.leftOut {
		if damaged > name {
			first = min(first, damaged)
		}
	}
	for _, l := range r.links {
		next, err := folder.PastEveryTenant, error(l.hole)
		if l.reader != nil {
			next, err = l.reader.TenantAfter(name)
		}
		hole, isHole := errors.AsType[*folder.Hole](err)
		if err != nil && !isHole {
			return "", nil, err
		}
		if isHole && l.after < at {
			holes = append(holes, hole)
		}
		first = min(first, next)
	}
	return first, holes, nil
}

// add takes what is wrong with a tenant that did not exist at the time, which may be nothing.
func (w *worker) add(name string, ifAbsent error) error {
	var flaw error
	for _, r := range w.readings {
		t := &tenantAt{at: w.at, records: w.records}
		if err := r.workOut(name, t); err != nil {
			return fmt.Errorf("tenant %s: %w", name, err)
		}
		verdict := t.verdict(name, r.leftOut)
		if verdict == nil && t.settings != nil {
			return w.compose(name, t)
		}
		if verdict == nil {
			flaw = ifAbsent
			break
		}
		flaw = cmp.Or(flaw, verdict)
	}
	if flaw != nil {
		w.leaveOut(fmt.Errorf("tenant %s: %w", name, flaw))
	}
	return nil
}

func (r reading) workOut(name string, t *tenantAt) error {
	if err := t.records.clear(); err != nil {
		return err
	}
	err := visit(r.links, name, t)
	if err == nil && t.doubt != nil && t.broken == nil && !t.ended {
		err = t.hearWitnesses(name, r.witnesses())
	}
	return err
}

func (w *worker) compose(name string, t *tenantAt) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.points[name] = t.point
	w.progress(len(w.points))
	if err := w.composer.Tenant(t.settings, t.point); err != nil {
		return err
	}
	return w.records.each(name, w.composer.Line)
}
