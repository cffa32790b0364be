package apply

import (
	"cmp"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An undo keeps the replaced record once for each operation, and its size is bounded. A commit that writes one record a
// thousand times replaces that record only once, and must not be refused for the bound. Only its last operation on a
// record has any effect, so such a commit is condensed to those.

// MayCondense reports whether a commit could pass the bound only because it repeats a key. Its command says so.
func MayCondense(ops []*pb.Op) bool {
	if len(ops)*limits.RecordBytes <= limits.OverwrittenBytes {
		return false
	}
	keys := make(map[string]bool, len(ops))
	for _, op := range ops {
		keys[op.Key] = true
	}
	return len(keys) < len(ops)
}

func (cm *committer) commitOrCondense(c *Change, command *shardpb.Command) Result {
	r := command.GetCommit()
	result := cm.commit(c, r, command.Fingerprint, command.Lost)
	if !command.MayCondense || result.Response.GetError().GetCode() != pb.Code_CODE_TOO_LARGE {
		return result
	}
	sent := r.Ops
	condensed, places := condense(sent)
	for _, lost := range command.Lost {
		lost.Op = uint32(places[sent[lost.Op].Key])
	}
	r.Ops = condensed
	result = cm.commit(c, r, command.Fingerprint, command.Lost)
	if refusal := result.Response.GetError(); refusal != nil {
		refusal.Failed = failedAsSent(sent, refusal.Failed)
	}
	return result
}

// condense returns one operation for each record, and the place of each among them.
func condense(ops []*pb.Op) (condensed []*pb.Op, places map[string]int) {
	places = map[string]int{}
	for _, op := range ops {
		if _, repeated := places[op.Key]; !repeated {
			places[op.Key] = len(condensed)
			condensed = append(condensed, &pb.Op{Key: op.Key})
		}
		// Every condition sees the record as it was before the commit, so the one operation can carry them all.
		kept := condensed[places[op.Key]]
		kept.Value = op.Value
		kept.IfAbsent = kept.IfAbsent || op.IfAbsent
		switch {
		case !rules.NamesETag(kept):
			kept.IfMatch = pb.NilIfEmpty(cmp.Or(op.GetIfMatch(), kept.GetIfMatch()))
		case rules.NamesETag(op) && op.GetIfMatch() != kept.GetIfMatch():
			kept.IfAbsent = true // No record has two ETags, just as none has one and is absent.
		}
	}
	return condensed, places
}

// failedAsSent turns the failures of a condensed commit into those of the operations that its client sent.
func failedAsSent(sent []*pb.Op, condensed []*pb.FailedOp) (failed []*pb.FailedOp) {
	if len(condensed) > 0 && condensed[0].Reason == pb.ReasonUnique { // All conditions have held.
		for _, f := range condensed {
			f.Op = uint32(lastOn(sent, f.Key))
		}
		return condensed
	}
	etags := map[string]string{}
	for _, f := range condensed {
		etags[f.Key] = f.Etag
	}
	for i, op := range sent {
		etag, found := etags[op.Key]
		if why := rules.UnmetBy(op, etag != "", func() string { return etag }); found && why != nil {
			failed = append(failed, &pb.FailedOp{Op: uint32(i), Key: strings.Clone(op.Key), Etag: etag, Reason: edit.ReasonOf(why)})
		}
	}
	return failed
}

func lastOn(ops []*pb.Op, key string) (last int) {
	for i, op := range ops {
		if op.Key == key {
			last = i
		}
	}
	return last
}
