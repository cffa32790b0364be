package keyspace

import (
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// HandOver returns a handover from this row, which it leaves as it is.
func (r *Row) HandOver(name string, home, owner pb.Region, epoch uint64) *shardpb.Handover {
	return &shardpb.Handover{
		Tenant: name, Home: home, Owner: owner, Epoch: epoch, WasHome: r.Home, WasOwner: r.Owner, WasEpoch: r.Epoch,
	}
}

// BaseEpoch is where a creation began, less the epoch bumps that its creator had counted. An import may begin anywhere.
func BaseEpoch(first, epochBumps uint64) uint64 {
	return first - min(first, generation.Epochs(epochBumps))
}

// AboveBase returns the tenant's epoch without its base.
func (r *Row) AboveBase() uint64 {
	return generation.Epochs(r.FirstEpochBumps) + r.Epoch - r.FirstEpoch - r.ImportedEpochs
}

// RaisedEpoch returns the tenant's epoch once it allows for that count of epoch bumps. The epoch itself says how
// many it allows for already. So a raise may be repeated, by either region, and before or after a move or a
// takeover: every order gives the same epoch. To raise too far would be no safer than to raise too little,
// because the other region could not know how far it must go when it next takes over.
func (r *Row) RaisedEpoch(epochBumps uint64) uint64 {
	has, needs := r.AboveBase(), generation.Epochs(epochBumps)
	switch {
	case has >= needs:
		return r.Epoch
	case generation.Wide(epochBumps):
		return r.Epoch - has + needs + has%generation.Epochs(1)
	default:
		return r.Epoch - has + needs + has%MostRise
	}
}

// ShortOf returns what the tenant must gain to pass a stranded creation with that base. It is added to the epoch
// whenever that creation is met, so that it swallows no epoch bump and no takeover's margin. The handover marks it as
// imported: say the creation came from a cluster with five epoch bumps. Its namesake would then seem to allow for five,
// and the next five would leave it as it is.
func (r *Row) ShortOf(base uint64) uint64 {
	return base - min(base, BaseEpoch(r.FirstEpoch, r.FirstEpochBumps)+r.ImportedEpochs)
}

// MostRise is what moves and takeovers may add to an epoch before its shard needs a new generation, whose raise takes
// that much off again. It is even, and divides generation.Step.
const MostRise = generation.Step / 2
