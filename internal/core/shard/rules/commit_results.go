package rules

import (
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// EncodeResults gives the number of operations, and then the index and the result of each add and next.
func EncodeResults(ops []edit.Op) []byte {
	b := binary.AppendUvarint(nil, uint64(len(ops)))
	for _, op := range ops {
		if op.Sum != nil {
			b = binary.AppendUvarint(b, uint64(op.Index))
			b = binary.AppendUvarint(b, uint64(*op.Sum))
		}
	}
	return b
}

// DecodeResults reads what EncodeResults gave.
func DecodeResults(encoded string) []*pb.OpResult {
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
