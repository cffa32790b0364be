package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Tenants of up to smallTenantBytes are read ahead of their turn, whole, within readAheadBytes. A larger one is
// read in its turn, a part at a time.
const (
	smallTenantBytes = 8 << 20
	readAheadBytes   = 32 << 20
)

// ErrLeftOut means that some tenants could not be read. All the others were written, each of them whole.
var ErrLeftOut = errors.New("these tenants could not be read")

// errLarge means that a tenant is not to be held in memory.
var errLarge = errors.New("the tenant is large")

// Export writes the named tenants, or all, in the order of their names. Each is as it was after one
// of its writes, no older than any that the regions had when the export began.
func (c Cluster) Export(ctx context.Context, w io.Writer, names []string) (Totals, error) {
	return c.export(ctx, &output{to: w}, names)
}

// exporter writes tenants in turn.
type exporter struct {
	Cluster
	out *output
	// named says that each tenant was asked for by its name.
	named    bool
	totals   Totals
	failures []error
}

// turn is a tenant that is being read ahead.
type turn struct {
	source
	weight int
	// done is closed once whole or err is set.
	done  chan struct{}
	whole part
	err   error
}

func (c Cluster) export(ctx context.Context, out *output, names []string) (Totals, error) {
	sources, unlisted, err := c.sources(ctx, names)
	if err != nil {
		return Totals{}, err
	}
	e := &exporter{Cluster: c, out: out, named: len(names) > 0, failures: unlisted}
	return e.takeAll(ctx, sources)
}

func (e *exporter) takeAll(ctx context.Context, sources map[string]source) (Totals, error) {
	turns, held, isBackup := make(chan *turn, tenantsAtOnce), newWindow(readAheadBytes), e.out.isBackup()
	if isBackup && len(e.failures) > 0 { // The file could not say what it lacks.
		return Totals{}, fmt.Errorf("no region can list these:\n%w", errors.Join(e.failures...))
	}
	working, ctx := errgroup.WithContext(ctx)
	working.Go(func() error {
		defer close(turns)
		for _, name := range slices.Sorted(maps.Keys(sources)) {
			t := &turn{source: sources[name], done: make(chan struct{})}
			t.forBackup = isBackup
			t.weight = min(weightOfTenant(t.tenant), smallTenantBytes)
			if held.enter(ctx, t.weight) != nil || !send(ctx, turns, t) {
				return ctx.Err()
			}
			go t.readAhead(ctx)
		}
		return nil
	})
	working.Go(func() error {
		for t := range turns {
			if err := e.take(ctx, t); err != nil {
				return err
			}
			held.leave(t.weight)
		}
		return nil
	})
	err := working.Wait()
	if err == nil && len(e.failures) > 0 && e.totals.Tenants > 0 {
		return e.totals, fmt.Errorf("%w:\n%w", ErrLeftOut, errors.Join(e.failures...))
	}
	return e.totals, errors.Join(append(e.failures, err)...)
}

func (t *turn) readAhead(ctx context.Context) {
	defer close(t.done)
	if t.weight == smallTenantBytes {
		t.err = errLarge
		return
	}
	t.err = snapshot.Persist(func() error {
		t.whole = part{}
		return t.read(ctx, func(p part) part { return p }, t.gather)
	})
	if t.err == nil && t.forBackup {
		t.whole = t.whole.compressed()
	}
}

// gather gives up on a tenant that has grown much since it was described.
func (t *turn) gather(p part) error {
	const slack = 64 << 10
	if len(t.whole.lines)+len(p.lines) > 2*t.weight+slack {
		t.whole = part{}
		return errLarge
	}
	t.whole.lines = append(t.whole.lines, p.lines...)
	t.whole.records += p.records
	return nil
}

// read gives the parts of one snapshot to take, in order. They are prepared side by side.
func (s *source) read(ctx context.Context, prepare func(part) part, take func(part) error) error {
	moment, err := s.begin(ctx)
	if err == nil {
		err = s.describeAgain(ctx)
	}
	if err != nil {
		return err
	}
	if err := take(prepare(part{lines: ownLine(s.tenant, moment.Point, s.forBackup)})); err != nil {
		return err
	}
	parts := snapshot.Pages(ctx, moment, func(puts []*pb.Op) part {
		return prepare(part{lines: appendRecords(nil, s.tenant.Name, puts), records: len(puts)})
	})
	for p, err := range parts {
		if err == nil {
			err = take(p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// take writes a tenant, or notes why it cannot. An error ends the export.
func (e *exporter) take(ctx context.Context, t *turn) error {
	<-t.done
	records, err := t.whole.records, t.err
	if err == nil {
		err = ofOutput(e.out.write(t.whole))
	} else if errors.Is(err, errLarge) {
		records, err = e.stream(ctx, &t.source)
	}
	_, unwritten := errors.AsType[outputError](err)
	switch {
	case err == nil:
		e.totals.Tenants++
		e.totals.Records += records
		e.Progress(e.totals)
		if t.undone {
			e.Warn(fmt.Sprintf("tenant %s lacks writes that a takeover or a loss of disks undid meanwhile", t.tenant.Name))
		}
	case unwritten || ctx.Err() != nil:
		return err
	case errors.Is(err, client.ErrTenantNotFound) && !e.named: // It has been deleted since it was listed.
	default:
		return e.leaveOut(t.tenant.Name, err)
	}
	return nil
}

func (e *exporter) stream(ctx context.Context, from *source) (records int, err error) {
	fill := func(write func(part) error) error {
		records = 0
		return from.read(ctx, part.compressed, func(p part) error {
			records += p.records
			e.Progress(Totals{Tenants: e.totals.Tenants, Records: e.totals.Records + records})
			return write(p)
		})
	}
	err = snapshot.Persist(func() error { return e.out.writeWhole(e.TempDir, fill) })
	return records, err
}

func (e *exporter) leaveOut(tenant string, why error) error {
	e.failures = append(e.failures, fmt.Errorf("tenant %s: %w", tenant, why))
	e.totals.LeftOut = append(e.totals.LeftOut, tenant)
	switch {
	case len(e.failures) >= mostFailures:
		return errors.New("so many tenants have failed that the rest were not tried")
	case e.out.isBackup():
		return e.out.write(part{lines: leftOutLine(tenant, why)}.compressed())
	}
	return nil
}
