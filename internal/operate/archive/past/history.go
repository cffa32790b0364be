package past

import (
	"bytes"
	"fmt"
	"math"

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
	h := &history{key: key, take: take, lacks: lacks}
	for i, last := range a.lasts {
		if last == nil {
			continue
		}
		g, err := a.open(i)
		if err != nil {
			return false, err
		}
		h.opening = true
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
	// opening says that the generation has had no event yet. Generations overlap, so its first may be old news.
	opening bool

	// current is the event whose lines are coming, or nil if they are of no interest.
	current *event.Event
	// owed and found are of a copy: the lines that it has yet to bring, and the record if it had that.
	owed  uint64
	found []byte
}

func (h *history) needsEachWriteAfter() int64 { return math.MinInt64 }

func (h *history) event(e *event.Event) error {
	if err := h.endCopy(); err != nil {
		return err
	}
	opening := h.opening
	h.current, h.opening, h.known = nil, false, true
	switch e.Kind {
	case pb.ChangeWrite:
		if e.Seq > h.seq {
			h.current, h.seq = e, e.Seq
		}
	case pb.ChangeErased:
		if e.Seq == h.seq+1 {
			h.lacks(fmt.Errorf("the tenant was deleted before the archive had its writes from %s on", Spell(e.Time())))
		}
	case pb.ChangeDeleted:
		h.tellGap(e, "the tenant was deleted")
		h.tenant, h.seq = nil, 0
		return h.change(Version{UnixMs: e.Time(), Copied: e.EndsGap(), TenantDeleted: true})
	case pb.ChangeReset:
		return h.reset(e, opening)
	}
	return nil
}

func (h *history) reset(e *event.Event, opening bool) error {
	t, err := e.ParseSettings()
	same := h.tenant != nil && h.tenant.Creation == t.Creation && h.tenant.FirstEpoch == t.FirstEpoch
	switch {
	case err != nil:
		return err
	case same && (e.Seq == h.seq || opening && e.Seq < h.seq):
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

func (h *history) record(r event.Record) (err error) {
	e := h.current
	if e != nil && e.Kind == pb.ChangeReset {
		h.owed--
	}
	if e == nil || r.Key != h.key {
		return nil
	}
	var value []byte
	if !r.Deleted {
		value, err = archive.DocumentOf(r.Line)
	}
	if err != nil || e.Kind == pb.ChangeReset {
		h.found = value
		return err
	}
	h.value = value
	return h.take(Version{Value: value, Epoch: e.Epoch, Seq: e.Seq, UnixMs: e.Time(), By: e.By, ReplayOf: e.ReplayOf, Expired: e.Expired})
}

func (h *history) hole(hole *folder.Hole, _ link) error {
	err := h.endCopy()
	h.current = nil
	h.lacks(hole)
	return err
}
