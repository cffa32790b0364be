package apply

import (
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// rescueKind files what a replica had set aside (reads/rescue.go). That may be the last copy, so it is never retracted, and
// has the same effect if it is stranded.
type rescueKind struct{}

func (rescueKind) check(e *shardpb.Entry) error {
	for _, item := range e.Rescued {
		if _, err := findItemKind(item.Write.GetKind()); err != nil {
			return err
		}
	}
	for _, item := range slices.Concat(e.Rescued, e.Decisions, e.Deferred) {
		if item.Write == nil {
			return errors.New("it files an item that has no entry")
		}
		if err := CheckEntry(item.Write); err != nil {
			return err
		}
	}
	return nil
}

func (rescueKind) enact(c *Change, l *ledgerWriter, _ pb.Region, _ uint64, e *shardpb.Entry) {
	l.enactRescue(c, e)
}

func (rescueKind) strand(c *Change, l *ledgerWriter, _ *ownership.Stranding, _ pb.Region, e *shardpb.Entry) {
	l.enactRescue(c, e)
}

func (rescueKind) answer(c *Change, l *ledgerWriter, f *filing, e *shardpb.Entry) {
	l.noteRescued(c, f, e)
}

func (rescueKind) answerStranded(c *Change, l *ledgerWriter, f *filing, _ ownership.Position, e *shardpb.Entry) {
	l.noteRescued(c, f, e)
}

// recover leaves the items to the audit of the ledger, unless its pages may be destroyed too.
func (rescueKind) recover(a *salvage.Audit, _ ownership.Position, e *shardpb.Entry, found bool) {
	if !found {
		return
	}
	for _, item := range slices.Concat(e.Rescued, e.Deferred) {
		a.SetAside(item)
	}
}

func (rescueKind) misfit(*Change, pb.Region, *shardpb.Entry) error { return nil }
func (rescueKind) retract(*Change, *ledgerWriter, *shardpb.Entry)  {}
func (rescueKind) item() itemKind                                  { return nil }
func (rescueKind) setting() settingKind                            { return nil }
