package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// workOut is for a client's commit.
func (cm *committer) workOut(c *Change, r *pb.CommitRequest, lost []*shardpb.LostRecord) (rules.Outcome, *pb.Error) {
	commit, refusal := edit.Parse(r.Ops)
	if refusal != nil {
		return rules.Outcome{}, refusal
	}
	w := rules.Working{
		Source: &c.Source, Commit: commit, Tenant: r.Tenant, Logs: c.ShardState,
		Read: func(of *edit.Record) []byte {
			return cm.replaced(c, c.Record(r.Tenant, of.Key), of.Ops[0].Index, lost)
		},
		Unmet: func(op *edit.Op, stored []byte) error { return rules.Unmet(c.ShardState, op.Op, stored) },
	}
	made, refusal := c.numberAndWorkOut(&w)
	if refusal == nil {
		made = c.forEntry(&w, made)
		if c.Allows(release.ChecksPlaced) {
			made.Asked.CheckedSeqs = w.CheckedSeqs()
		}
		return made, nil
	}
	if keyspace.IsStandIn(w.Stored[w.Obstacle]) {
		c.stopReplay(c.ShardState.Outbox.End)
	}
	return rules.Outcome{}, refusal
}

// numberAndWorkOut is how a commit and its replay are both worked out.
func (c *Change) numberAndWorkOut(w *rules.Working) (rules.Outcome, *pb.Error) {
	numbers, refusal := c.takeNumbers(w)
	if refusal != nil {
		return rules.Outcome{}, refusal
	}
	made, refusal := w.WorkOut()
	made.Numbers = numbers
	return made, refusal
}

// forEntry compresses an outcome's documents, and adds what was asked.
func (c *Change) forEntry(w *rules.Working, made rules.Outcome) rules.Outcome {
	c.Charge(w.Left * rules.ChargePerByteLeft)
	for _, op := range made.Ops {
		op.Value = c.compress(w.Tenant, op.Value)
	}
	made.Asked = &shardpb.Asked{Ops: ledger.KeptOps(w.Commit), Results: rules.EncodeResults(w.Ops)}
	if slices.ContainsFunc(w.Ops, hasNumber) {
		made.Asked.NumberedFrom = c.current(w.Tenant).OriginalEpoch()
	}
	if made.Numbers != nil {
		made.Asked.NumberedAt = c.raftIndex
	}
	return made
}
