package apply

import (
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/limits"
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
	made, refusal := w.WorkOut()
	if refusal == nil {
		return c.forEntry(&w, made), nil
	}
	if keyspace.IsStandIn(w.Stored[w.Obstacle]) {
		c.stopReplay(c.ShardState.Outbox.End)
	}
	return rules.Outcome{}, refusal
}

// forEntry compresses an outcome's documents, and adds what was asked.
func (c *Change) forEntry(w *rules.Working, made rules.Outcome) rules.Outcome {
	c.Charge(w.Left * rules.ChargePerByteLeft)
	for _, op := range made.Ops {
		op.Value = c.compress(w.Tenant, op.Value)
	}
	made.Asked = &shardpb.Asked{Ops: ledger.KeptOps(w.Commit), Results: encodeResults(w.Ops)}
	return made
}

// encodeResults gives the number of operations, and then the index and the sum of each add.
func encodeResults(ops []edit.Op) []byte {
	b := binary.AppendUvarint(nil, uint64(len(ops)))
	for _, op := range ops {
		if op.Sum != nil {
			b = binary.AppendUvarint(b, uint64(op.Index))
			b = binary.AppendUvarint(b, uint64(*op.Sum))
		}
	}
	return b
}

func decodeResults(encoded string) []*pb.OpResult {
	if encoded == "" {
		return nil
	}
	var count uint64
	rest := keyspace.Uvarints([]byte(encoded), &count)
	results := make([]*pb.OpResult, min(count, limits.CommitOps))
	for i := range results {
		results[i] = &pb.OpResult{}
	}
	for len(rest) > 0 {
		var index, sum uint64
		rest = keyspace.Uvarints(rest, &index, &sum)
		if index < uint64(len(results)) {
			results[index].Value = new(int64(sum))
		}
	}
	return results
}
