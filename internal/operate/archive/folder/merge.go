package folder

import (
	"context"
	"slices"
)

const (
	// fanIn files of one level become one of the next.
	fanIn = 32
	// Fewer do if they have mergedBytes, and a file of half that size is merged no further. That bounds an index, and the
	// room and time that a merge needs.
	mergedBytes = 4 << 30
	// The same goes for one tenant's lines, of which a restore reads all that are in the file that has its time.
	busiestBytes = 512 << 20
)

// NextMerge returns the oldest files that are due to be merged, or nil.
func (c Chain) NextMerge() []*File {
	var run []*File
	var size, busiest int64
	last := c.Last()
	for _, link := range c {
		f := link.File
		fit := f != nil && !last.Frozen(f.Name) && f.Size < mergedBytes/2 && f.Busiest < busiestBytes/2
		if !fit || len(run) > 0 && f.Name.Level != run[0].Name.Level {
			run = nil
			size, busiest = 0, 0
		}
		if !fit {
			continue
		}
		run = append(run, f)
		size += f.Size
		busiest += f.Busiest
		if len(run) == fanIn || size >= mergedBytes || busiest >= busiestBytes {
			return run
		}
	}
	return nil
}

// MergedName returns the name that Merge gives to its file.
func MergedName(parts []*File) Name {
	name := parts[len(parts)-1].Name
	name.Level++
	return name
}

// Merge writes a file that stands for some which follow each other.
func Merge(ctx context.Context, dir string, parts []*File) (*File, error) {
	readers := make([]*Reader, len(parts))
	for i, part := range parts {
		r, err := part.Open()
		if err != nil {
			return nil, err
		}
		defer r.Close()
		readers[i] = r
	}
	summary := parts[len(parts)-1].Summary
	summary.After = parts[0].After
	return Write(dir, MergedName(parts), summary, func(w *Writer) error { return copyTenants(ctx, w, readers) })
}

func copyTenants(ctx context.Context, w *Writer, readers []*Reader) (err error) {
	next := make([]string, len(readers)) // the first tenant that each has yet to give
	for tenant := ""; ctx.Err() == nil; {
		for i, r := range readers {
			if next[i] != tenant {
				continue
			}
			if err := r.Read(tenant, func(lines []byte) error { return w.Add(tenant, lines) }); err != nil {
				return err
			}
			next[i], err = r.TenantAfter(tenant)
			if err != nil {
				return err
			}
		}
		if err := w.addDigest(tenant, readers); err != nil {
			return err
		}
		tenant = slices.Min(next)
		if tenant == PastEveryTenant {
			return nil
		}
	}
	return ctx.Err()
}

// Replace returns the chain with a merged file in the place of its parts.
func (c Chain) Replace(parts []*File, merged *File) Chain {
	first := slices.Index(c, Link{File: parts[0]})
	return slices.Concat(c[:first], Chain{{File: merged}}, c[first+len(parts):])
}
