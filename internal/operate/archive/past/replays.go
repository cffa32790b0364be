package past

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/operate/archive"
	"tidewell.dev/homeport/internal/operate/archive/event"
	"tidewell.dev/homeport/internal/operate/archive/folder"
	"tidewell.dev/homeport/internal/operate/snapshot"
)

// A write may have been acknowledged before a time, stranded, and replayed after that time. The tenant of that time
// lacks it. A cluster that has lost the tenant's ledger cannot say so, and so the archive does.

// replaySearch goes through the files that may have such a replay. It passes over what is missing or damaged.
type replaySearch struct {
	at int64
	// points has the write that each tenant is as of.
	points map[string]snapshot.Point
	// found is by tenant, and then by item. Chains overlap, so a replay may be met several times.
	found map[string]map[string]archive.Replay
	// searched has the files that have been read, since an abandoned chain shares some with its successor.
	searched map[folder.Name]bool
}

// laterReplays returns those of the named tenants, or of all, oldest first.
func (a *Archive) laterReplays(
	ctx context.Context, at int64, points map[string]snapshot.Point, names []string,
) (map[string][]archive.Replay, error) {
	s := &replaySearch{at, points, map[string]map[string]archive.Replay{}, map[folder.Name]bool{}}
	for _, c := range a.chains {
		if c.last == nil || !s.mayFollow(c.last) {
			continue
		}
		g, err := a.open(c)
		if errors.Is(err, ErrNotKept) {
			continue
		}
		if err != nil {
			return nil, err
		}
		err = s.searchChain(ctx, g.links, names)
		g.close()
		if err != nil {
			return nil, err
		}
	}
	inOrder := func(a, b archive.Replay) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Seq, b.Seq)) }
	replays := map[string][]archive.Replay{}
	for tenant, byItem := range s.found {
		replays[tenant] = slices.SortedFunc(maps.Values(byItem), inOrder)
	}
	return replays, nil
}

// mayFollow is false if no replay that a file or an earlier one has can be missing from a tenant at the time.
func (s *replaySearch) mayFollow(f *folder.File) bool {
	if f.Replays == nil {
		return f.Through() >= s.at-event.ToleranceMs
	}
	return f.Replays.Latest >= s.at-event.ToleranceMs
}

func (s *replaySearch) searchChain(ctx context.Context, links []link, names []string) error {
	var count int64
	for _, l := range links {
		r := l.reader
		if r == nil {
			continue
		}
		hasSome := true
		if r.Replays != nil {
			hasSome = r.Replays.Count != count
			count = r.Replays.Count
		}
		if !hasSome || !s.mayFollow(r.File) || s.searched[r.Name] {
			continue
		}
		s.searched[r.Name] = true
		if err := s.searchFile(ctx, r, names); err != nil {
			return err
		}
	}
	return nil
}

func (s *replaySearch) searchFile(ctx context.Context, r *folder.Reader, names []string) (err error) {
	for _, name := range names {
		if err := s.searchTenant(r, name); err != nil {
			return err
		}
	}
	for name := ""; len(names) == 0 && ctx.Err() == nil; {
		name, err = r.TenantAfter(name)
		if err := unlessHole(err); err != nil || name == folder.PastEveryTenant {
			return err
		}
		if err := s.searchTenant(r, name); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *replaySearch) searchTenant(r *folder.Reader, tenant string) error {
	return unlessHole(r.Read(tenant, func(lines []byte) error {
		for line := range bytes.Lines(lines) {
			if !event.MayHaveReplay(line) {
				continue
			}
			e, _, err := event.Parse(tenant, line)
			if err != nil {
				return err
			}
			if e != nil && e.ReplayOf != "" && e.FirstMadeMs <= s.at && s.isLacking(e) {
				s.note(e)
			}
		}
		return nil
	}))
}

// isLacking reports whether a write comes after those that its tenant has at the time.
func (s *replaySearch) isLacking(e *event.Event) bool {
	point, existed := s.points[e.Tenant]
	if !existed {
		return e.Time() > s.at
	}
	// A later tenant of the name has a higher epoch, and counts its seqs afresh.
	return e.Epoch > point.Epoch || e.Epoch == point.Epoch && e.Seq > point.Seq
}

func (s *replaySearch) note(e *event.Event) {
	if s.found[e.Tenant] == nil {
		s.found[e.Tenant] = map[string]archive.Replay{}
	}
	s.found[e.Tenant][e.ReplayOf] = archive.Replay{Item: e.ReplayOf, Epoch: e.Epoch, Seq: e.Seq, Time: Spell(e.Time())}
}

func unlessHole(err error) error {
	if _, isHole := errors.AsType[*folder.Hole](err); isHole {
		return nil
	}
	return err
}
