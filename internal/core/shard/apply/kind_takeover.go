package apply

import (
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// takeoverKind opens a term, and takes the other region's tenants (takeover.go, handover_claims.go).
type takeoverKind struct{}

func (takeoverKind) enact(c *Change, l *ledgerWriter, origin pb.Region, offset uint64, e *shardpb.Entry) {
	c.State.Takeovers = append(c.State.Takeovers, &cache.TakeoverRecord{
		Term: e.Term, Reason: strings.Clone(e.Reason), Tenants: countTaken(e.Handovers),
		UnixMs: e.UnixMs, ForgottenEpochs: e.ForgottenEpochs,
	})
	if e.ClaimRule != nil {
		c.lastTakeover().ClaimRule = e.ClaimRule.CloneVT()
		c.lastTakeover().ClaimFrom = new(keyspace.Uncreated)
	}
	c.noteClaimant()
	l.recordLoss(c, e)
	l.watchTenants(c, c.claimedBy(e), e.Term)
	c.noteFork()
	if e.KeysThrough != nil {
		c.enactExpiry(origin, offset, e)
	}
	if origin == c.Here {
		c.completeExpiry()
	}
	c.State.KeysUnguarded = Furthest(c.State.KeysUnguarded, e.KeysUnguarded)
	c.Restated = true
	// The other region is left no tenant to raise.
	c.ShardState.Outbox.EpochBumps, c.ShardState.Inbox.EpochBumps = e.EpochBumps, e.EpochBumps
}

func (takeoverKind) retract(c *Change, l *ledgerWriter, e *shardpb.Entry) {
	c.State.Takeovers = slices.DeleteFunc(c.State.Takeovers, func(t *cache.TakeoverRecord) bool { return t.Term == e.Term })
	c.noteClaimant()
	l.unwatchTenants(c, c.claimedBy(e), e.Term)
	c.retractExpiry(e)
}

func (takeoverKind) check(*shardpb.Entry) error                                                     { return nil }
func (takeoverKind) misfit(*Change, pb.Region, *shardpb.Entry) error                                { return nil }
func (takeoverKind) strand(*Change, *ledgerWriter, *ownership.Stranding, pb.Region, *shardpb.Entry) {}
func (takeoverKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry)                         {}
func (takeoverKind) answerStranded(*Change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (takeoverKind) recover(*salvage.Audit, ownership.Position, *shardpb.Entry, bool) {}
func (takeoverKind) item() itemKind                                                   { return nil }
func (takeoverKind) setting() settingKind                                             { return nil }
