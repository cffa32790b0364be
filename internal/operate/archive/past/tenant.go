package past

import (
	"cmp"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/operate/archive/event"
	"tidewell.dev/homeport/internal/operate/archive/folder"
	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// tenantAt is the visitor that works out one tenant at a time, which its generation covers.
//
// It applies events until one is later than the time. What it has by then is the answer, unless events may be missing
// before that. A reset or a deletion makes all before it irrelevant.
type tenantAt struct {
	at      int64
	records *records

	// settings is nil while the tenant does not exist.
	settings *pb.Tenant
	point    snapshot.Point
	// owed counts the lines that the last event has yet to bring.
	owed uint64
	// broken says why the records are not the tenant's.
	broken error
	// doubt is a hole that may have had writes. The next write shows whether it did.
	doubt error
	// ended says that an event after the time has been met.
	ended bool
}

func (t *tenantAt) event(e *event.Event) error {
	if t.owed > 0 && !e.ChangesOneSetting() {
		t.broken = cmp.Or(t.broken, fmt.Errorf("its copy was not finished until after %s", Spell(e.Time())))
		t.owed = 0
	}
	if e.EndsGap() && e.WholeUntilMs < t.at && t.at < e.Time() {
		// Equal settings at both ends prove nothing, since a change may have been taken back.
		t.broken = cmp.Or(t.broken, t.doubt, gap(e.WholeUntilMs, "until "+Spell(e.Time())))
		return t.end()
	}
	switch e.Kind {
	case pb.ChangeWrite, pb.ChangeErased, event.KindDigest:
		return t.write(e)
	case pb.ChangeReset, pb.ChangeDeleted:
		return t.renew(e)
	}
	if e.Time() > t.at || t.settings == nil {
		return nil
	}
	changed, err := e.ParseSettings()
	switch e.Kind {
	case pb.ChangeQuota:
		t.settings.OwnQuota, t.settings.MaxBytes = changed.OwnQuota, changed.MaxBytes
	case pb.ChangeHomes:
		t.settings.Home = changed.Home
	case pb.ChangeIndex:
		for _, x := range changed.Indexes {
			t.settings.Indexes = slices.DeleteFunc(t.settings.Indexes, func(had *pb.Index) bool { return had.Name == x.Name })
			if len(x.Fields) > 0 {
				t.settings.Indexes = append(t.settings.Indexes, x)
			}
		}
	case pb.ChangeSettings:
		t.settings = changed
	default:
		return fmt.Errorf("it has an event of a later release: %q", e.Kind)
	}
	return err
}

func (t *tenantAt) write(e *event.Event) error {
	if t.isNext(e) {
		t.doubt = nil
	} else {
		t.broken = cmp.Or(t.broken, t.doubt, fmt.Errorf("it lacks writes before seq %d", e.FirstSeq()))
	}
	switch {
	case e.Time() > t.at:
		return t.end()
	case e.Kind == pb.ChangeErased:
		t.broken = cmp.Or(t.broken,
			fmt.Errorf("it was deleted before the archive had its writes from %s on", Spell(e.Time())))
	}
	t.point, t.owed = snapshot.Point{Epoch: e.Epoch, Seq: e.Seq, Token: e.Token}, e.Lines
	if e.Settings == nil || t.settings == nil {
		return nil
	}
	changed, err := e.ParseSettings()
	t.settings.Numbers = changed.Numbers
	return err
}

// isNext takes a write. After a hole, the same seq in another epoch could be that of another tenant of the name.
func (t *tenantAt) isNext(e *event.Event) bool {
	return t.settings != nil && e.FirstSeq() == t.point.Seq+1 && (t.doubt == nil || e.Epoch == t.point.Epoch)
}

// isCopied reports whether a reset's tenant has had no write since the last that was applied.
func (t *tenantAt) isCopied(settings *pb.Tenant) bool {
	return settings != nil && t.settings != nil && settings.Token == t.point.Token
}

// renew takes a reset or a deletion.
func (t *tenantAt) renew(e *event.Event) (err error) {
	var settings *pb.Tenant
	if e.Kind == pb.ChangeReset {
		settings, err = e.ParseSettings()
		if err != nil {
			return err
		}
	}
	if e.Time() <= t.at {
		*t = tenantAt{at: t.at, records: t.records, settings: settings, owed: e.Lines}
		t.point = snapshot.Point{Epoch: settings.GetEpoch(), Seq: e.Seq, Token: settings.GetToken()}
		return t.records.clear()
	}
	if t.isCopied(settings) {
		t.doubt = nil
	}
	return t.end()
}

func gap(wholeUntil int64, until string) error {
	if wholeUntil == 0 {
		return fmt.Errorf("it is in a gap, with no copy %s", until)
	}
	return fmt.Errorf("it is in a gap, which lasts from after %s %s", Spell(wholeUntil), until)
}

func (t *tenantAt) needsEachWriteAfter() int64 { return t.at }

func (t *tenantAt) end() error {
	t.ended = true
	return errEnough
}

func (t *tenantAt) record(r event.Record) error {
	if t.owed == 0 { // Its event was in a hole.
		t.broken = cmp.Or(t.broken, t.doubt, fmt.Errorf("the record %q belongs to no write", r.Key))
		return nil
	}
	t.owed--
	if t.broken != nil {
		return nil
	}
	return t.records.set(r)
}

func (t *tenantAt) hole(h *folder.Hole, in link) error {
	switch {
	case t.owed > 0:
		t.broken, t.owed = cmp.Or(t.broken, error(h)), 0
	case in.after >= t.at:
		return errEnough
	case in.mayChangeSettings:
		t.broken = cmp.Or(t.broken, error(h))
	default:
		t.doubt = cmp.Or(t.doubt, error(h))
	}
	return nil
}

// verdict says why the tenant is not known at the time, once all has been visited. It takes the tenants that
// the feed was leaving out when the last of those files was written.
func (t *tenantAt) verdict(name string, leftOut map[string]int64) error {
	flaw := cmp.Or(t.broken, t.doubt)
	if until, damaged := leftOut[name]; damaged && (!t.ended && until < t.at || t.owed > 0) {
		flaw = cmp.Or(flaw, gap(until, "until its damaged record is mended"))
	}
	if t.owed > 0 {
		flaw = cmp.Or(flaw, fmt.Errorf("its copy lacks %d records", t.owed))
	}
	if flaw != nil {
		return fmt.Errorf("%w: %w", ErrNotKept, flaw)
	}
	return nil
}
