package keyspace

import (
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// LogEnds is a shardpb.LogEnds that can be compared.
type LogEnds struct{ East, West uint64 }

func LogEndsOf(ends *shardpb.LogEnds) LogEnds { return LogEnds{ends.GetEast(), ends.GetWest()} }

// Include reports whether a log had an entry by then.
func (ends LogEnds) Include(origin pb.Region, offset uint64) bool {
	if origin == pb.East {
		return offset <= ends.East
	}
	return offset <= ends.West
}

func (ends LogEnds) Reach(other LogEnds) bool {
	return ends.East >= other.East && ends.West >= other.West
}

func EndOf(ends *shardpb.LogEnds, origin pb.Region) uint64 {
	if origin == pb.East {
		return ends.GetEast()
	}
	return ends.GetWest()
}
