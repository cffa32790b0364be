package apply

import (
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// salvageKind has no effect. It marks where a survivor filed what its peer shard handed over (reseed.go).
type salvageKind struct{}

func (salvageKind) check(*shardpb.Entry) error                                                     { return nil }
func (salvageKind) misfit(*Change, pb.Region, *shardpb.Entry) error                                { return nil }
func (salvageKind) enact(*Change, *ledgerWriter, pb.Region, uint64, *shardpb.Entry)                {}
func (salvageKind) retract(*Change, *ledgerWriter, *shardpb.Entry)                                 {}
func (salvageKind) strand(*Change, *ledgerWriter, *ownership.Stranding, pb.Region, *shardpb.Entry) {}
func (salvageKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry)                         {}
func (salvageKind) answerStranded(*Change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (salvageKind) recover(*salvage.Audit, ownership.Position, *shardpb.Entry, bool) {}
func (salvageKind) item() itemKind                                                   { return nil }
func (salvageKind) setting() settingKind                                             { return nil }
