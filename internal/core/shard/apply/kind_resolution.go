package apply

import (
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// resolutionKind closes items of the ledger without a write, empties closed ones (ledger_emptying.go), or only keeps the
// idempotency key of a quota (rules/quota_decisions.go).
type resolutionKind struct{}

func (resolutionKind) enact(c *Change, l *ledgerWriter, _ pb.Region, _ uint64, e *shardpb.Entry) {
	l.empty(c, e, false)
}

func (resolutionKind) strand(c *Change, l *ledgerWriter, _ *ownership.Stranding, _ pb.Region, e *shardpb.Entry) {
	l.noteStrandedDiscards(c, e)
	l.empty(c, e, true)
}

func (resolutionKind) answerStranded(c *Change, l *ledgerWriter, f *filing, p ownership.Position, e *shardpb.Entry) {
	for _, r := range e.Resolutions {
		if item := (&shardpb.Item{}); r.State == ledger.Discarded && c.Load(c.Item(r.Item), item) &&
			item.State == ledger.Open {
			l.noteIfDecided(c, f, item)
		}
	}
	if onlyKeepsKey(e) {
		f.restoreLater(p, e)
	}
}

// recover only notes which entry closed each item. A discard is set aside from the ledger, which outlasts the entry.
func (resolutionKind) recover(a *salvage.Audit, p ownership.Position, e *shardpb.Entry, found bool) {
	if !found {
		a.NoteResolutions(p, e)
	}
}

func (resolutionKind) check(*shardpb.Entry) error                             { return nil }
func (resolutionKind) misfit(*Change, pb.Region, *shardpb.Entry) error        { return nil }
func (resolutionKind) retract(*Change, *ledgerWriter, *shardpb.Entry)         {}
func (resolutionKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry) {}
func (resolutionKind) item() itemKind                                         { return nil }
func (resolutionKind) setting() settingKind                                   { return nil }
