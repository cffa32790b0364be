// Package ownership holds the rules that decide who may write a tenant and what became of a write.
// It has no disk, socket or clock.
//
// An epoch belongs to a tenant and counts its owners. A term belongs to a shard and counts
// takeovers. A position names one entry of one log for ever, and a token is a position that a client
// holds. A ShardState is all that one region's shard needs to know of the other's, and Reconcile is the one
// place where two shard states are compared.
package ownership

import pb "tidewell.dev/homeport/proto/homeportv1"

// NextEpoch returns the first epoch after the given one that belongs to owner. East has the odd
// epochs and West the even ones, so that even rival takeovers never give one epoch two writers.
func NextEpoch(after uint64, owner pb.Region) uint64 {
	if next := after + 1; OwnerOf(next) == owner {
		return next
	}
	return after + 2
}

// OwnerOf returns the region that an epoch belongs to.
func OwnerOf(epoch uint64) pb.Region {
	if epoch%2 == 1 {
		return pb.East
	}
	return pb.West
}

// Order tells a shard to hand tenants over in a planned move.
type Order struct {
	// ID makes it safe to repeat: a shard carries out an order once.
	ID uint64
	To pb.Region
	// Tenants move, and To becomes their home.
	Tenants []string
	// Failback moves instead every tenant that is owned here and whose home is To.
	Failback bool
	// DryRun counts and checks, and changes nothing.
	DryRun bool
	// Cancel has the shard refuse the order for good, as invalid, unless it has carried it out.
	Cancel bool
	// Since, unless zero, is how the dry run found the shard. It carries the order out only in that term, and while it remembers
	// every order since. If it can no longer tell whether it has carried the order out, it answers not_found.
	Since OrderPoint
}

// OrderPoint is how far a shard has come with its orders.
type OrderPoint struct {
	Term Term
	// LastOrder is the last that the shard had carried out, or zero.
	LastOrder uint64
	// Unfinished says that the shard has taken a step of a failback. The order is to be repeated for the next.
	Unfinished bool
}
