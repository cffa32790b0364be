package apply

import (
	"errors"
	"fmt"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// deletionKind turns a condemned tenant's row into a tombstone (deletions.go). If it is stranded or lost, the tenant is
// still condemned, and its next owner appends another.
type deletionKind struct{}

func (deletionKind) check(e *shardpb.Entry) error {
	if e.Removal.GetNow() == nil || e.Tenant == keyspace.Uncreated {
		return errors.New("it deletes no tenant")
	}
	return nil
}

func (deletionKind) misfit(c *Change, origin pb.Region, e *shardpb.Entry) error {
	return misfitOfRemoval(c.current(e.Tenant), origin, e, false)
}

// misfitOfRemoval is told whether the entry needs the row to be a tombstone.
func misfitOfRemoval(t *keyspace.Row, origin pb.Region, e *shardpb.Entry, deleted bool) error {
	if t.Owner != origin || t.Epoch != e.Epoch || t.Deleted != deleted {
		return fmt.Errorf("it is the %s of tenant %q at epoch %d, but here %s owns it at epoch %d, and deleted is %t",
			rules.KindName(e.Kind), e.Tenant, e.Epoch, t.Owner.Name(), t.Epoch, t.Deleted)
	}
	return nil
}

func (deletionKind) enact(c *Change, _ *ledgerWriter, origin pb.Region, offset uint64, e *shardpb.Entry) {
	c.Edit(e.Tenant).Deleted = true
	c.setDeletion(e.Tenant, e.Removal.Now)
	c.advancePurge(e.Tenant, stageDeleted, origin, offset)
	restartSweep(c.purgeOf(e.Tenant))
}

func (deletionKind) retract(c *Change, _ *ledgerWriter, e *shardpb.Entry) {
	c.Edit(e.Tenant).Deleted = false
	c.setDeletion(e.Tenant, e.Removal.Was)
	c.purgeOf(e.Tenant).Stage = stageCondemned
}

func (c *Change) setDeletion(name string, d *shardpb.Deletion) {
	if key := c.Named(schema.Deletions, name); d == nil {
		c.delete(key)
	} else {
		c.Set(key, codec.Encode(d))
	}
}

func (deletionKind) strand(*Change, *ledgerWriter, *ownership.Stranding, pb.Region, *shardpb.Entry) {}
func (deletionKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry)                         {}
func (deletionKind) answerStranded(*Change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (deletionKind) recover(*salvage.Audit, ownership.Position, *shardpb.Entry, bool) {}
func (deletionKind) item() itemKind                                                   { return nil }
func (deletionKind) setting() settingKind                                             { return nil }
