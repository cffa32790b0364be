package apply

import (
	"errors"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// claimKind is a further part of the last takeover (handover_claims.go). If it is stranded, the survivor passes its handovers as
// it does any rival's.
type claimKind struct{}

func (claimKind) check(e *shardpb.Entry) error {
	if e.Claims == nil {
		return errors.New("it claims nothing")
	}
	return nil
}

func (claimKind) misfit(c *Change, origin pb.Region, _ *shardpb.Entry) error {
	if c.ShardState.Claimant != origin {
		return errors.New("it claims tenants, and its region has no unfinished takeover")
	}
	return nil
}

func (claimKind) enact(c *Change, l *ledgerWriter, _ pb.Region, _ uint64, e *shardpb.Entry) {
	takeover := c.lastTakeover()
	takeover.Tenants += countTaken(e.Handovers)
	if e.Claims.From != nil {
		takeover.ClaimFrom = cloneName(e.Claims.Next)
	}
	l.watchTenants(c, c.claimedBy(e), takeover.Term)
	c.noteClaimant()
}

func (claimKind) retract(c *Change, l *ledgerWriter, e *shardpb.Entry) {
	takeover := c.lastTakeover()
	takeover.Tenants -= countTaken(e.Handovers)
	if e.Claims.From != nil {
		takeover.ClaimFrom = cloneName(e.Claims.From)
	}
	l.unwatchTenants(c, c.claimedBy(e), takeover.Term)
	c.noteClaimant()
}

func (claimKind) strand(*Change, *ledgerWriter, *ownership.Stranding, pb.Region, *shardpb.Entry) {}
func (claimKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry)                         {}
func (claimKind) answerStranded(*Change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (claimKind) recover(*salvage.Audit, ownership.Position, *shardpb.Entry, bool) {}
func (claimKind) item() itemKind                                                   { return nil }
func (claimKind) setting() settingKind                                             { return nil }
