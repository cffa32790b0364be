package validate

import (
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Invalid refuses a request that is malformed.
func Invalid(format string, args ...any) *pb.Error {
	return pb.Errorf(pb.Code_CODE_INVALID, format, args...)
}

// That returns nil if a condition holds, and otherwise refuses the request as invalid.
func That(holds bool, otherwise string) *pb.Error {
	if holds {
		return nil
	}
	return Invalid("%s", otherwise)
}

// TooLarge refuses a request that is over a limit.
func TooLarge(format string, args ...any) *pb.Error {
	return pb.Errorf(pb.Code_CODE_TOO_LARGE, format, args...)
}

// TooManyOps refuses a commit.
func TooManyOps() *pb.Error {
	return TooLarge("a commit may have %d operations; split it", limits.CommitOps)
}

// TooManyTenants refuses a move.
func TooManyTenants() *pb.Error {
	return TooLarge("a move may have %d tenants; split it", limits.MoveTenants)
}

// BadLimit refuses a request for a page.
func BadLimit() *pb.Error { return Invalid("limit must be from 1 to %d", limits.PageItems) }

// TooManyLosses refuses an order that clears more than a page of losses.
func TooManyLosses() *pb.Error {
	return TooLarge("at most %d losses can be cleared at once; send several requests", limits.PageItems)
}

func tooManyFields() *pb.Error {
	return TooLarge("a message may have %d fields besides its lists", limits.MessageFields)
}

func notProtobuf() *pb.Error { return Invalid("the request is not protobuf") }

// mostHistories is one for each shard and the directory, in both regions.
const mostHistories = 2 * (limits.Shards + 1)

func tooManyHistories() *pb.Error { return TooLarge("a word may name %d histories", mostHistories) }

// TooManyResolves refuses a commit that would close more of the ledger than one may.
func TooManyResolves() *pb.Error {
	return TooLarge("a commit may resolve %d stranded writes; split it", limits.CommitResolves)
}

func tooManySplits() *pb.Error { return Invalid("a cluster has at most %d shards", limits.Shards) }
