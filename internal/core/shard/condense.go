package shard

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An undo keeps the replaced record once for each operation, and its size is bounded. A commit that writes one record a
// thousand times replaces that record only once, and must not be refused for the bound. Only its last operation on a
// record has any effect, so such a commit is condensed to those.

// mayCondense reports whether a commit could pass the bound only because it repeats a key. Its command says so.
func mayCondense(ops []*pb.Op) bool {
	if len(ops)*limits.RecordBytes <= limits.OverwrittenBytes {
		return false
	}
	keys := make(map[string]bool, len(ops))
	for _, op := range ops {
		keys[op.Key] = true
	}
	return len(keys) < len(ops)
}

func (cm *committer) commitOrCondense(c *change, command *shardpb.Command) Result {
	r := command.GetCommit()
	result := cm.commit(c, r, command.Fingerprint, command.Lost)
	if !command.MayCondense || result.Response.GetError().GetCode() != pb.Code_CODE_TOO_LARGE {
		return result
	}
	var condensed []*pb.Op
	places := map[string]int{}
	for _, op := range r.Ops {
		place, repeated := places[op.Key]
		if !repeated {
			places[op.Key], condensed = len(condensed), append(condensed, op)
			continue
		}
		// Every condition sees the record as it was before the commit, so the one operation can carry them all.
		kept := condensed[place]
		etags := slices.DeleteFunc([]string{kept.IfMatch, op.IfMatch}, func(etag string) bool {
			return etag == "" || etag == "*"
		})
		if len(etags) == 2 && etags[0] != etags[1] {
			return refused(pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED,
				"record %q cannot have both of the ETags that the commit asks for", op.Key))
		}
		kept.Value, kept.IfMatch, kept.IfAbsent = op.Value, cmp.Or(append(etags, kept.IfMatch, op.IfMatch)...), kept.IfAbsent || op.IfAbsent
	}
	for _, lost := range command.Lost {
		lost.Op = uint32(places[r.Ops[lost.Op].Key])
	}
	r.Ops = condensed
	return cm.commit(c, r, command.Fingerprint, command.Lost)
}
