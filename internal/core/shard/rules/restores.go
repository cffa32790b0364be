package rules

import (
	"math"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// UndoneByRestore reports whether a restore may have undone a keyed write. It may ask for the items with that key.
//
// It goes back through the restores that the records come from. One that has ended has also undone the restores that
// began after the time to which it went back, unless a later one may have undone it in its turn.
func (s *Source) UndoneByRestore(
	tenant string, write *keyspace.IdempotencyRecord, sameKey func() []*shardpb.Item,
) bool {
	if !s.Allows(release.UndoneByRestore) {
		return false
	}
	var n shardpb.Numbers
	s.Load(s.Named(schema.Sequences, tenant), &n)
	// The records have none of the writes after asOf, and may lack those after sureThrough.
	asOf, sureThrough := uint64(math.MaxUint64), uint64(math.MaxUint64)
	for _, restore := range slices.Backward(n.Restores) {
		run := restore.Undoes
		// The restore may have been stranded with the writes that it named, and both may have been replayed.
		isRemadeOfRun := func(item *shardpb.Item) bool {
			return item.RemadeBy == write.Seq && includes(run, item.Write.Epoch, item.Write.Seq)
		}
		switch {
		case restore.Began > asOf:
			continue
		case includes(run, write.Epoch, write.Seq):
			return true
		case write.Epoch > run.Epoch && slices.ContainsFunc(sameKey(), isRemadeOfRun):
			return true
		case restore.Ended != 0 && restore.Ended <= sureThrough:
			asOf = run.First - 1
		}
		sureThrough = min(sureThrough, run.First-1)
	}
	return false
}

func includes(run *pb.Seqs, epoch, seq uint64) bool {
	return run.First <= seq && seq <= run.Last && epoch <= run.Epoch
}
