package apply

import (
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// restartKind has no effect. It begins a span of its log, or stands in a salvage for an entry that was destroyed.
type restartKind struct{}

func (restartKind) check(*shardpb.Entry) error                                                     { return nil }
func (restartKind) misfit(*Change, pb.Region, *shardpb.Entry) error                                { return nil }
func (restartKind) enact(*Change, *ledgerWriter, pb.Region, uint64, *shardpb.Entry)                {}
func (restartKind) retract(*Change, *ledgerWriter, *shardpb.Entry)                                 {}
func (restartKind) strand(*Change, *ledgerWriter, *ownership.Stranding, pb.Region, *shardpb.Entry) {}
func (restartKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry)                         {}
func (restartKind) answerStranded(*Change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (restartKind) recover(*salvage.Audit, ownership.Position, *shardpb.Entry, bool) {}
func (restartKind) item() itemKind                                                   { return nil }
func (restartKind) setting() settingKind                                             { return nil }
