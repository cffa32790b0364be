package past

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"sync"

	"tidewell.dev/homeport/internal/operate/archive"
	"tidewell.dev/homeport/internal/operate/archive/event"
	"tidewell.dev/homeport/internal/operate/archive/folder"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Version is a record after a write, or as a copy found it.
type Version struct {
	// Value is nil if the record was deleted.
	Value      []byte
	Epoch, Seq uint64
	// UnixMs is the time from which a restore gives this version.
	UnixMs       int64
	By, ReplayOf string
	// Expired says that the record was deleted because its time had come.
	Expired bool
	// Copied says that the archive has the version only from a copy. It was written at or before UnixMs and Seq.
	Copied bool
	// TenantDeleted says that the record went with its tenant.
	TenantDeleted bool
}

// History gives each version of a record, oldest first. Where versions may be missing, it tells lacks why.
// It reports whether the archive knows the tenant.
func (a *Archive) History(tenant, key string, take func(Version) error, lacks func(error)) (known bool, _ error) {
	h := &history{key: key, take: take, lacks: lacks, deleted: map[life]bool{}}
	h.abandoned = sync.OnceValues(func() (*abandonedWrites, error) { return a.abandonedWrites(tenant, key) })
	for _, c := range a.chains {
		last := c.last
		if last == nil || c.abandoned {
			continue
		}
		g, err := a.open(c)
		if err != nil {
			return false, err
		}
		h.overlapMs, h.repeating = max(h.latestMs, cmp.Or(last.Copied, math.MaxInt64)), false
		err = visit(g.links, tenant, h)
		g.close()
		if err == nil {
			err = h.endCopy()
		}
		if err != nil {
			return false, err
		}
		if _, damaged := last.Damaged[tenant]; damaged {
			lacks(gap(last.Damaged[tenant], "until its damaged record is mended"))
		}
	}
	if err := a.CutShort(); err != nil {
		lacks(err)
	}
	return h.known, nil
}

// history is the visitor that follows one record through all generations.
type history struct {
	key   string
	take  func(Version) error
	lacks func(error)
	known bool

	// tenant is the one that has the name, or nil. seq is its last write that has been looked at.
	tenant *pb.Tenant
	seq    uint64
	value  []byte
	// told is the last write of the tenant whose version has been told.
	told write
	// latestMs is the time of the latest event so far. A generation overlaps the one before, so its events until
	// overlapMs may be old news.
	latestMs, overlapMs int64
	// repeating says that the generation is telling of a tenant whose deletion has been told.
	repeating bool
	// deleted has those tenants, and deletedMs is the time of the last deletion.
	deleted   map[life]bool
	deletedMs int64
	// abandoned may have writes that a deletion erased before they were read again.
	abandoned func() (*abandonedWrites, error)

	// current is the event whose lines are coming, or nil if they are of no interest.
	current *event.Event
	// owed and found are of a copy: the lines that it has yet to bring, and the record if it had that.
	owed  uint64
	found []byte
}

// life tells a tenant from others of its name.
type life struct{ creation, firstEpoch uint64 }

func lifeOf(t *pb.Tenant) life { return life{t.GetCreation(), t.GetFirstEpoch()} }

func (h *history) needsEachWriteAfter() int64 { return math.MinInt64 }

func (h *history) event(e *event.Event) error {
	h.known, h.latestMs = true, max(h.latestMs, e.Time())
	if e.ChangesOneSetting() {
		return nil
	}
	if err := h.endCopy(); err != nil {
		return err
	}
	h.current = nil
	switch {
	case e.Kind == pb.ChangeReset:
		return h.reset(e)
	case e.Kind == pb.ChangeDeleted && (h.repeating || e.Time() <= min(h.deletedMs, h.overlapMs)):
		h.repeating = false
	case e.Kind == pb.ChangeDeleted:
		h.tellGap(e, "the tenant was deleted")
		h.deleted[lifeOf(h.tenant)], h.deletedMs = true, e.Time()
		h.tenant, h.seq, h.told = nil, 0, write{}
		return h.change(Version{UnixMs: e.Time(), Copied: e.EndsGap(), TenantDeleted: true})
	case h.repeating || e.Seq <= h.seq:
	case e.Kind == pb.ChangeWrite:
		h.current, h.seq = e, e.Seq
	case e.Kind == pb.ChangeErased:
		return h.erased(e)
	}
	return nil
}

func (h *history) erased(e *event.Event) error {
	abandoned, err := h.abandoned()
	if err != nil {
		return err
	}
	version, kept := abandoned.versions[writeOf(e)]
	if !kept && e.Seq == h.seq+1 {
		h.lacks(fmt.Errorf("the tenant was deleted before the archive had its writes from %s on", Spell(e.Time())))
	}
	if kept {
		h.seq = e.Seq
	}
	if version == nil {
		return nil
	}
	h.value = version.Value
	return h.take(*version)
}

func (h *history) reset(e *event.Event) error {
	t, err := e.ParseSettings()
	opening := e.Time() <= h.overlapMs
	h.repeating = opening && h.deleted[lifeOf(t)]
	same := h.tenant != nil && lifeOf(h.tenant) == lifeOf(t)
	switch {
	case err != nil:
		return err
	case h.repeating, same && (e.Seq == h.seq || opening && e.Seq < h.seq):
		return nil
	case h.tenant == nil && opening && e.Seq < h.told.seq && t.FirstEpoch <= h.told.epoch:
		// The earlier generation has lost its copy, and has told of later writes than this one has.
		h.tenant, h.seq = t, h.told.seq
		return nil
	case same && e.Seq > h.seq:
		h.lacks(fmt.Errorf("the tenant's writes %d to %d are in a gap, which ends at %s", h.seq+1, e.Seq, Spell(e.Time())))
	default:
		h.tellGap(e, "the tenant was created or replaced")
	}
	h.tenant, h.seq = t, e.Seq
	h.current, h.owed, h.found = e, e.Lines, nil
	return nil
}

// tellGap takes an event that begins or ends a tenant. Only a generation's first copy of a new name follows no gap.
func (h *history) tellGap(e *event.Event, what string) {
	if e.EndsGap() && (e.WholeUntilMs != 0 || h.tenant != nil) {
		h.lacks(fmt.Errorf("%s, and the time of that is unknown: %w", what, gap(e.WholeUntilMs, "until "+Spell(e.Time()))))
	}
}

// endCopy tells what a copy had, if it is whole and that is news.
func (h *history) endCopy() error {
	e := h.current
	if e == nil || e.Kind != pb.ChangeReset {
		return nil
	}
	h.current = nil
	if h.owed > 0 && h.found == nil {
		h.tenant = nil // The next copy is looked at, whatever its seq.
		return nil
	}
	return h.change(Version{Value: h.found, Epoch: h.tenant.Epoch, Seq: e.Seq, UnixMs: e.Time(), Copied: true})
}

func (h *history) change(v Version) error {
	if bytes.Equal(v.Value, h.value) {
		return nil
	}
	h.value = v.Value
	return h.take(v)
}

func (h *history) record(r event.Record) error {
	e := h.current
	if e != nil && e.Kind == pb.ChangeReset {
		h.owed--
	}
	if e == nil || r.Key != h.key {
		return nil
	}
	version, err := versionOf(e, r)
	if err != nil || e.Kind == pb.ChangeReset {
		h.found = version.Value
		return err
	}
	h.value, h.told = version.Value, writeOf(e)
	return h.take(version)
}

func versionOf(e *event.Event, r event.Record) (v Version, err error) {
	v = Version{Epoch: e.Epoch, Seq: e.Seq, UnixMs: e.Time(), By: e.By, ReplayOf: e.ReplayOf, Expired: e.Expired}
	if !r.Deleted {
		v.Value, err = archive.DocumentOf(r.Line)
	}
	return v, err
}

func (h *history) hole(hole *folder.Hole, _ link) error {
	err := h.endCopy()
	h.current = nil
	h.lacks(hole)
	return err
}
