package past

import (
	"math"

	"tidewell.dev/homeport/internal/operate/archive/event"
	"tidewell.dev/homeport/internal/operate/archive/folder"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// witness is the visitor for what comes long after the time. The tenant's next write, however late, may show that a
// hole had none of its writes. So may a copy that has no further write, but only if nothing follows that until the
// time: generations overlap, so the next one's copy may be older than the hole.
type witness struct {
	t *tenantAt
	// copied says that such a copy has been met, and nothing since that leaves room for a write until the time.
	copied bool
	// heard says that the matter is settled, either way.
	heard bool
}

// hearWitnesses drops the tenant's doubt if some later links show it to be needless.
func (t *tenantAt) hearWitnesses(name string, links []link) error {
	w := &witness{t: t}
	err := visit(links, name, w)
	if w.copied && !w.heard {
		last := links[len(links)-1].reader
		if last != nil && last.Through() >= t.at {
			until, leftOut := last.Damaged[name]
			_ = w.settle(!leftOut || until >= t.at)
		}
	}
	return err
}

func (w *witness) settle(hadNoWrite bool) error {
	w.heard = true
	if hadNoWrite {
		w.t.doubt = nil
	}
	return errEnough
}

func (w *witness) event(e *event.Event) error {
	switch {
	case e.Kind == pb.ChangeWrite || e.Kind == pb.ChangeErased:
		return w.settle(w.t.isNext(e) && e.Time() > w.t.at)
	case e.Kind != pb.ChangeReset && e.Kind != pb.ChangeDeleted:
		return nil
	case w.copied && (e.UnixMs > w.t.at || e.WholeUntilMs >= w.t.at):
		return w.settle(true)
	}
	settings, err := e.ParseSettings()
	w.copied = e.Kind == pb.ChangeReset && err == nil && w.t.isCopied(settings)
	if !w.copied {
		return w.settle(false)
	}
	return nil
}

func (w *witness) hole(_ *folder.Hole, in link) error {
	if w.copied && in.after >= w.t.at {
		return w.settle(true)
	}
	w.copied = false
	return nil
}

func (*witness) record(event.Record) error  { return nil }
func (*witness) needsEachWriteAfter() int64 { return math.MinInt64 }
