package apply

import (
	"time"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ProposalBits is how much of a proposal's ID counts, and wraps around. Far fewer proposals are ever pending.
const ProposalBits = 24

// Result is what came of a command.
type Result struct {
	Response *pb.Response
	// Term is the shard's as the command was applied.
	Term ownership.Term
	// Offset, if not zero, is the entry of the outbox that the response rests on.
	Offset uint64
	// Elsewhere says that nothing was done, and the request must be routed again. Mostly, the other region owns the
	// tenant.
	Elsewhere bool
	// Tenants counts those that a move handed over.
	Tenants uint64
	// Unfinished says that it was a failback, and has more steps to take.
	Unfinished bool
	// LastOrder, for a move's dry run, is the last that the shard has carried out.
	LastOrder uint64
	// ReadBytes is how much the command had to read from the store, whether or not it then failed.
	ReadBytes int
	// WrittenBytes is how much it added to the store, for its records, its entry and its undo.
	WrittenBytes int
	// LoggedBytes is the part of that which went into a log.
	LoggedBytes int
	// Added is what a commit added to its tenant's size.
	Added keyspace.Size
	// Took is how long applying it took this replica, waits for the disk included.
	Took time.Duration
}

func Refused(e *pb.Error) Result { return Result{Response: e.Response()} }

// Unwritable returns why a shard takes no writes, or nil if it does.
func Unwritable(a *ownership.ShardState) *pb.Error {
	switch {
	case a.Writable():
		return nil
	case a.Halted:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the tenant's shard has halted in %s; an operator should read `homeport status`", a.Region.Name())
	case a.Phase == ownership.Phase_PHASE_SOUND && a.Waiting:
		return pb.Errorf(pb.Code_CODE_FENCED, "%s restarted and waits for %s to confirm it; use %[2]s, or try again", a.Region.Name(), a.Region.Other().Name())
	default:
		return pb.Errorf(pb.Code_CODE_FENCED, "%s was taken over and is rejoining; use %s", a.Region.Name(), a.Region.Other().Name())
	}
}
