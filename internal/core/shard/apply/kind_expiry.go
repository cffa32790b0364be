package apply

import (
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// expiryKind ends idempotency keys in both regions (idempotency_expiry.go). For records, see indexes_expiry.go.
type expiryKind struct{}

func (expiryKind) enact(c *Change, _ *ledgerWriter, origin pb.Region, offset uint64, e *shardpb.Entry) {
	c.enactExpiry(origin, offset, e)
}

func (expiryKind) retract(c *Change, _ *ledgerWriter, e *shardpb.Entry) { c.retractExpiry(e) }

func (expiryKind) check(*shardpb.Entry) error                                                     { return nil }
func (expiryKind) misfit(*Change, pb.Region, *shardpb.Entry) error                                { return nil }
func (expiryKind) strand(*Change, *ledgerWriter, *ownership.Stranding, pb.Region, *shardpb.Entry) {}
func (expiryKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry)                         {}
func (expiryKind) answerStranded(*Change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (expiryKind) recover(*salvage.Audit, ownership.Position, *shardpb.Entry, bool) {}
func (expiryKind) item() itemKind                                                   { return nil }
func (expiryKind) setting() settingKind                                             { return nil }
