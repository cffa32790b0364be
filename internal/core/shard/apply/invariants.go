package apply

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// These assertions stay on in production. A panic stops the node before the batch is committed, so nothing wrong is
// stored or sent.
//
// Every replica applies the same commands, so a panic would stop them all, and again after each restart. An assertion
// therefore compares only two values that this code has just derived from one another, and only a bug can make it fail.
// What comes from elsewhere is judged before it gets here: a caller's request is refused, an entry of the peer shard
// that does not fit halts the shard (misfit), and a read that fails holds the replica. A rejoin's undo and a re-seed do
// go backward, and do not pass here.

// mustFollow asserts that a write is the next in its tenant's order, so that none is skipped or applied twice.
func (c *Change) mustFollow(t *keyspace.Row, e *shardpb.Entry) {
	if e.Seq != t.Seq+1 || e.Epoch != t.Epoch {
		c.violated("tenant %q is at epoch %d, seq %d, and its next write has epoch %d, seq %d", e.Tenant, t.Epoch,
			t.Seq, e.Epoch, e.Seq)
	}
}

// mustRaiseEpoch asserts that a handover made here never lowers an epoch, and never gives one epoch a second owner.
func (c *Change) mustRaiseEpoch(t *keyspace.Row, h *shardpb.Handover) {
	if h.Epoch < t.Epoch || h.Epoch == t.Epoch && h.Owner != t.Owner {
		c.violated("tenant %q is owned by %s at epoch %d, and is handed to %s at epoch %d", h.Tenant, t.Owner.Name(),
			t.Epoch, h.Owner.Name(), h.Epoch)
	}
}

// mustExtendInbox asserts that an entry gets the offset in the inbox that it has in the peer shard's outbox.
func (c *Change) mustExtendInbox(offset uint64) {
	if end := c.ShardState.Inbox.End; offset != end+1 {
		c.violated("the inbox ends at offset %d, and its next entry has offset %d", end, offset)
	}
}

// violated panics, unless a read has failed. The rows may be wrong then, and the failure already decides what becomes
// of the batch.
func (c *Change) violated(format string, values ...any) {
	if c.Err == nil {
		panic(fmt.Sprintf("shard %d: an invariant is violated: ", c.Shard.ID) + fmt.Sprintf(format, values...))
	}
}
