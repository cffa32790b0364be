package past

import (
	"math"

	"tidewell.dev/homeport/internal/operate/archive/event"
	"tidewell.dev/homeport/internal/operate/archive/folder"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// abandonedWrites is the visitor that gathers a tenant's writes from the chains that were abandoned.
type abandonedWrites struct {
	key string
	// versions has what each write made of the record, or nil if it left that alone.
	versions map[write]*Version
	// current is the write whose lines are coming, or nil.
	current *event.Event
}

// write names one among all that a tenant's name has had.
type write struct{ epoch, seq uint64 }

func writeOf(e *event.Event) write { return write{e.Epoch, e.Seq} }

func (a *Archive) abandonedWrites(tenant, key string) (*abandonedWrites, error) {
	w := &abandonedWrites{key: key, versions: map[write]*Version{}}
	for _, c := range a.chains {
		if !c.abandoned {
			continue
		}
		g, err := a.open(c)
		if err != nil {
			return nil, err
		}
		err = visit(g.links, tenant, w)
		g.close()
		if err != nil {
			return nil, err
		}
	}
	return w, nil
}

func (w *abandonedWrites) event(e *event.Event) error {
	w.current = nil
	if e.Kind == pb.ChangeWrite {
		w.current, w.versions[writeOf(e)] = e, nil
	}
	return nil
}

func (w *abandonedWrites) record(r event.Record) error {
	if w.current == nil || r.Key != w.key {
		return nil
	}
	version, err := versionOf(w.current, r)
	w.versions[writeOf(w.current)] = &version
	return err
}

func (w *abandonedWrites) hole(*folder.Hole, link) error {
	w.current = nil
	return nil
}

func (*abandonedWrites) needsEachWriteAfter() int64 { return math.MinInt64 }
