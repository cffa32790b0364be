package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A restore is ordinary writes, so the idempotency records of the writes that it undoes stay. Their repeats must not be
// confirmed. So a restore first names those writes, in an operation that only release.UndoneByRestore allows. They are
// kept with the tenant's numbers, which are replicated, retracted and deleted with it.

// mostUndoneRuns are told apart. The oldest two are then joined, which refuses more repeats and never fewer.
const mostUndoneRuns = 16

// noteUndone takes nil for an operation that names none.
func noteUndone(n *shardpb.Numbers, run *pb.Seqs) {
	if run == nil {
		return
	}
	n.Undone = append(n.Undone, &pb.Seqs{First: run.First, Last: run.Last})
	if len(n.Undone) > mostUndoneRuns {
		oldest, next := n.Undone[0], n.Undone[1]
		n.Undone = n.Undone[1:]
		n.Undone[0] = &pb.Seqs{First: min(oldest.First, next.First), Last: max(oldest.Last, next.Last)}
	}
}

func (c *Change) isUndoneByRestore(tenant string, write *keyspace.IdempotencyRecord) bool {
	var n shardpb.Numbers
	c.Load(c.Named(schema.Sequences, tenant), &n)
	hasWrite := func(run *pb.Seqs) bool { return run.First <= write.Seq && write.Seq <= run.Last }
	return slices.ContainsFunc(n.Undone, hasWrite)
}

func errUndoneByRestore() *pb.Error {
	return pb.Errorf(pb.Code_CODE_IDEMPOTENCY_MISMATCH, "the tenant has been restored to a time before the write that "+
		"had this idempotency key; read the records, and use a new key if you still want the write")
}
