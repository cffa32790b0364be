package shard

import (
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// restartKind has no effect. It begins a span of its log, or stands in a salvage for an entry that was destroyed.
type restartKind struct{}

func (restartKind) check(*shardpb.Entry) error                                                   { return nil }
func (restartKind) misfit(*change, pb.Region, *shardpb.Entry) error                              { return nil }
func (restartKind) enact(*change, *ledger, pb.Region, uint64, *shardpb.Entry)                    {}
func (restartKind) retract(*change, *ledger, *shardpb.Entry)                                     {}
func (restartKind) strand(*change, *ledger, *ownership.Stranding, pb.Region, *shardpb.Entry)     {}
func (restartKind) answer(*change, *ledger, *filing, *shardpb.Entry)                             {}
func (restartKind) answerStranded(*change, *ledger, *filing, ownership.Position, *shardpb.Entry) {}
func (restartKind) recover(*audit, ownership.Position, *shardpb.Entry, bool)                     {}
func (restartKind) item() itemKind                                                               { return nil }
func (restartKind) setting() settingKind                                                         { return nil }
