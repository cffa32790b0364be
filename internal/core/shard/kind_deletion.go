package shard

import (
	"errors"
	"fmt"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// deletionKind turns a condemned tenant's row into a tombstone (deletions.go). If it is stranded or lost, the tenant is
// still condemned, and its next owner appends another.
type deletionKind struct{}

func (deletionKind) check(e *shardpb.Entry) error {
	if e.Removal.GetNow() == nil || e.Tenant == uncreated {
		return errors.New("it deletes no tenant")
	}
	return nil
}

func (deletionKind) misfit(c *change, origin pb.Region, e *shardpb.Entry) error {
	return misfitOfRemoval(c.current(e.Tenant), origin, e, false)
}

// misfitOfRemoval is told whether the entry needs the row to be a tombstone.
func misfitOfRemoval(t *row, origin pb.Region, e *shardpb.Entry, deleted bool) error {
	if t.owner != origin || t.epoch != e.Epoch || t.deleted != deleted {
		return fmt.Errorf("it is the %s of tenant %q at epoch %d, but here %s owns it at epoch %d, and deleted is %t",
			kindName(e.Kind), e.Tenant, e.Epoch, t.owner.Name(), t.epoch, t.deleted)
	}
	return nil
}

func (deletionKind) enact(c *change, _ *ledger, origin pb.Region, offset uint64, e *shardpb.Entry) {
	c.edit(e.Tenant).deleted = true
	c.setDeletion(e.Tenant, e.Removal.Now)
	c.advancePurge(e.Tenant, stageDeleted, origin, offset)
	c.sweepAgain(e.Tenant)
}

func (deletionKind) retract(c *change, _ *ledger, e *shardpb.Entry) {
	c.edit(e.Tenant).deleted = false
	c.setDeletion(e.Tenant, e.Removal.Was)
	c.purgeOf(e.Tenant).Stage = stageCondemned
}

func (c *change) setDeletion(name string, d *shardpb.Deletion) {
	if key := c.named(schema.Deletions, name); d == nil {
		c.delete(key)
	} else {
		c.set(key, codec.Encode(d))
	}
}

func (deletionKind) strand(*change, *ledger, *ownership.Stranding, pb.Region, *shardpb.Entry)     {}
func (deletionKind) answer(*change, *ledger, *filing, *shardpb.Entry)                             {}
func (deletionKind) answerStranded(*change, *ledger, *filing, ownership.Position, *shardpb.Entry) {}
func (deletionKind) recover(*audit, ownership.Position, *shardpb.Entry, bool)                     {}
func (deletionKind) item() itemKind                                                               { return nil }
func (deletionKind) setting() settingKind                                                         { return nil }
