package apply

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A restore is ordinary writes, so the idempotency records of the writes that it undoes stay. Their repeats must not be
// confirmed. So a restore first names those writes, in an operation that only release.UndoneByRestore allows. They are
// kept with the tenant's numbers, which are replicated, retracted and deleted with it.
// rules/restores.go reads them.

// mostRestores are told apart. The oldest two are then joined, which refuses more repeats and never fewer.
const mostRestores = 16

// noteRestore takes any operation of a tenant's next write.
func noteRestore(n *shardpb.Numbers, next *pb.Next, t *keyspace.Row) {
	switch run := next.RestoreUndoes; {
	case run == nil:
	case !next.RestoreEnded:
		n.Restores = append(n.Restores, &shardpb.TenantRestore{Undoes: run.CloneVT(), Began: t.Seq + 1})
	case len(n.Restores) > 0 && run.Epoch == t.Epoch: // Otherwise a takeover may have stranded some of its writes.
		if last := n.Restores[len(n.Restores)-1]; last.Undoes.First == run.First && last.Undoes.Last == run.Last {
			last.Ended = t.Seq + 1
		}
	}
	if len(n.Restores) > mostRestores {
		a, b := n.Restores[0].Undoes, n.Restores[1].Undoes
		both := &pb.Seqs{First: min(a.First, b.First), Last: max(a.Last, b.Last), Epoch: max(a.Epoch, b.Epoch)}
		n.Restores[1] = &shardpb.TenantRestore{Undoes: both, Began: n.Restores[0].Began}
		n.Restores = n.Restores[1:]
	}
}

// isUndoneByRestore takes a repeat, and the write that it repeats.
func (cm *committer) isUndoneByRestore(c *Change, r *pb.CommitRequest, first *keyspace.IdempotencyRecord) bool {
	return c.UndoneByRestore(r.Tenant, first, func() []*shardpb.Item {
		return c.ItemsNamed(cm.ledger.findSameKeyItems(c, c.hashKey(r.Tenant, r.GetIdempotencyKey())))
	})
}

// errUndoneByRestore leaves the outcome open. The restore may have stopped halfway, or have kept the write as a replay,
// or its backup may have been taken while the write was made.
func errUndoneByRestore() *pb.Error {
	return pb.Unknownf(pb.Code_CODE_IDEMPOTENCY_MISMATCH, "a restore of the tenant may have undone the write that had "+
		"this idempotency key; read the records, and use a new key only if they lack the write")
}
