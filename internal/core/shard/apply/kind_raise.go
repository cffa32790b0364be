package apply

import (
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// raiseKind raises epochs and changes no owner (handover_raise.go). If it is stranded, the takeover sets both logs' counts of
// epoch bumps, and the survivor passes its handovers as it does any rival's.
type raiseKind struct{}

func (raiseKind) enact(c *Change, _ *ledgerWriter, origin pb.Region, offset uint64, e *shardpb.Entry) {
	log := c.ShardState.Log(origin)
	if e.EpochBumps > log.EpochBumps {
		log.BumpedOffset = offset
		if !c.AfterFirstRelease {
			log.BumpedUnixMs = e.UnixMs
		}
		c.noteFork()
	}
	log.EpochBumps, c.Restated = max(log.EpochBumps, e.EpochBumps), true
}

func (raiseKind) answerStranded(_ *Change, _ *ledgerWriter, f *filing, _ ownership.Position, e *shardpb.Entry) {
	for _, h := range e.Handovers {
		f.noteBase(h.Tenant, h.RestoredBase)
	}
}

func (raiseKind) check(*shardpb.Entry) error                                                     { return nil }
func (raiseKind) misfit(*Change, pb.Region, *shardpb.Entry) error                                { return nil }
func (raiseKind) retract(*Change, *ledgerWriter, *shardpb.Entry)                                 {}
func (raiseKind) strand(*Change, *ledgerWriter, *ownership.Stranding, pb.Region, *shardpb.Entry) {}
func (raiseKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry)                         {}
func (raiseKind) recover(*salvage.Audit, ownership.Position, *shardpb.Entry, bool)               {}
func (raiseKind) item() itemKind                                                                 { return nil }
func (raiseKind) setting() settingKind                                                           { return nil }
