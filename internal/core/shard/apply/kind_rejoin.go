package apply

import (
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// rejoinKind follows all that a takeover has stranded, once that is undone (rejoin.go) or replaced (reseed_staging.go).
type rejoinKind struct{}

func (rejoinKind) enact(c *Change, l *ledgerWriter, _ pb.Region, _ uint64, e *shardpb.Entry) {
	l.recordLoss(c, e)
	c.noteFork()
	c.State.KeyDoubts, c.Restated = nil, true // the ledger now tells the retry of a stranded write from a repeat
}

// strand keeps the loss, since what was lost stays lost, whatever became of the entry that says so.
func (rejoinKind) strand(c *Change, l *ledgerWriter, _ *ownership.Stranding, _ pb.Region, e *shardpb.Entry) {
	l.recordLoss(c, e)
}

func (rejoinKind) check(*shardpb.Entry) error                             { return nil }
func (rejoinKind) misfit(*Change, pb.Region, *shardpb.Entry) error        { return nil }
func (rejoinKind) retract(*Change, *ledgerWriter, *shardpb.Entry)         {}
func (rejoinKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry) {}
func (rejoinKind) answerStranded(*Change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (rejoinKind) recover(*salvage.Audit, ownership.Position, *shardpb.Entry, bool) {}
func (rejoinKind) item() itemKind                                                   { return nil }
func (rejoinKind) setting() settingKind                                             { return nil }
