package past

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"time"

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
	// Warnings name the holes that some of its tenants were followed past.
	Warnings []string
}

// ErrNoTenant means that a tenant which was asked for did not exist at the time.
var ErrNoTenant = errors.New("it did not exist then")

// Backup writes the named tenants as they were at a time, or all that existed then. It calls progress after each.
func (a *Archive) Backup(ctx context.Context, to io.Writer, at time.Time, names []string, progress func(int)) (*Moment, error) {
	g, err := a.generationAt(at.UnixMilli())
	if err != nil {
		return nil, err
	}
	defer g.close()
	b := &backup{
		generation: g, at: at.UnixMilli(), named: len(names) > 0, records: newRecords(),
		moment: &Moment{Seqs: map[string]uint64{}}, noted: map[string]bool{},
	}
	defer b.records.close()
	// Later files have only writes that are dated after the time.
	if past := slices.IndexFunc(g.links, func(l link) bool { return l.after >= b.at+event.ToleranceMs }); past >= 0 {
		b.links = g.links[:past]
	} else {
		b.links = g.links
	}
	tenants := slices.Values(slices.Compact(slices.Sorted(slices.Values(names))))
	if !b.named {
		tenants = b.tenants()
	}
	return b.moment, archive.Compose(to, at, func(c *archive.Composer) error {
		for tenant := range tenants {
			if err := errors.Join(ctx.Err(), b.add(c, tenant)); err != nil {
				return err
			}
			progress(len(b.moment.Seqs))
		}
		return b.err
	})
}

// backup is one call of Backup.
type backup struct {
	*generation
	// links are those of the generation that bear on the time.
	links   []link
	at      int64
	named   bool
	records *records
	moment  *Moment
	// noted has what the moment already says of holes.
	noted map[string]bool
	// err has ended the list of tenants.
	err error
}

func (b *backup) add(c *archive.Composer, name string) error {
	t := &tenantAt{at: b.at, records: b.records}
	if err := b.records.clear(); err != nil {
		return err
	}
	if err := visit(b.links, name, t); err != nil {
		return fmt.Errorf("tenant %s: %w", name, err)
	}
	flaw := t.verdict(name, b.last)
	if flaw == nil && t.settings == nil && b.named {
		flaw = ErrNoTenant
	}
	if flaw != nil {
		b.moment.LeftOut = append(b.moment.LeftOut, fmt.Errorf("tenant %s: %w", name, flaw))
	}
	if flaw != nil || t.settings == nil {
		return nil
	}
	if t.passed != nil {
		if warning := t.passed.Error() + "; a change of settings in it would be missed"; b.isNews(warning) {
			b.moment.Warnings = append(b.moment.Warnings, warning)
		}
	}
	b.moment.Seqs[name] = t.point.Seq
	if err := c.Tenant(t.settings, t.point); err != nil {
		return err
	}
	return b.records.each(name, c.Line)
}

func (b *backup) isNews(text string) bool {
	known := b.noted[text]
	b.noted[text] = true
	return !known
}

// tenants yields every name that the links have, or that the feed has left out, in order.
func (b *backup) tenants() iter.Seq[string] {
	return func(yield func(string) bool) {
		damaged := slices.Sorted(maps.Keys(b.last.Damaged))
		for name := ""; ; {
			var next []string
			if i := slices.IndexFunc(damaged, func(other string) bool { return other > name }); i >= 0 {
				next = append(next, damaged[i])
			}
			for _, l := range b.links {
				if found := b.tenantAfter(l, name); found != "" {
					next = append(next, found)
				}
			}
			if len(next) == 0 || b.err != nil {
				return
			}
			name = slices.Min(next)
			if !yield(name) {
				return
			}
		}
	}
}

func (b *backup) tenantAfter(l link, name string) (next string) {
	err := error(l.hole)
	if l.reader != nil {
		next, err = l.reader.TenantAfter(name)
	}
	switch hole, isHole := errors.AsType[*folder.Hole](err); {
	case !isHole:
		b.err = errors.Join(b.err, err)
	case l.after < b.at && b.isNews(hole.File):
		b.moment.LeftOut = append(b.moment.LeftOut, fmt.Errorf("%w for any tenant that began in it: %w", ErrNotKept, hole))
	}
	return next
}
