package apply

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A restore may fill a tenant that exists, and is not the one that was saved. Its epoch must then pass all that the
// saved tenant's clients may know. The rise goes to the epoch's base, as if the tenant had been created there, so it
// stands for no epoch bump (handover_raise.go). If a takeover strands it, the tenant is given that base all the same,
// just as it would be for a stranded import of its name.

// raiseForRestore comes before a commit is worked out. So the commit's numbers allow for the new epoch, and a commit
// that is safe makes the raise safe too.
func (cm *committer) raiseForRestore(c *Change, r *pb.CommitRequest) {
	for _, op := range r.Ops {
		above := op.GetNext().GetRestoresEpochAbove()
		if above == 0 || !c.Allows(release.RestoresRaiseEpochs) {
			continue
		}
		t := c.current(r.Tenant)
		if t.Epoch > above {
			continue
		}
		h := t.HandOver(r.Tenant, t.Home, c.Here, ownership.NextEpoch(above, c.Here))
		h.ImportedEpochs = h.Epoch - t.Epoch
		h.RestoredBase = keyspace.BaseEpoch(t.FirstEpoch, t.FirstEpochBumps) + t.ImportedEpochs + h.ImportedEpochs
		cm.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: []*shardpb.Handover{h}})
	}
}
