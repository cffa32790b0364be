package ownership

import (
	"fmt"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Term orders all takeovers of one shard, so that of two rivals both regions pick the same winner.
// From the highest bits down it holds the directory's term number, whether East made that takeover
// (East wins a tie), how many takeovers of this shard alone have followed, and who made the last.
type Term uint64

const (
	numberShift      = 24
	eastWon     Term = 1 << 23
	round       Term = 1 << 1
	eastRules   Term = 1
	// FirstTerm is that of a shard that was never taken over.
	FirstTerm Term = 1 << numberShift
)

// TermOf returns the term that a region's takeover gives every shard.
func TermOf(number uint64, survivor pb.Region) Term {
	t := Term(number << numberShift)
	if survivor == pb.East {
		t |= eastWon | eastRules
	}
	return t
}

// NextRound returns the term of a takeover of one shard alone.
func (t Term) NextRound(survivor pb.Region) Term {
	t = t&^eastRules + round
	if survivor == pb.East {
		t |= eastRules
	}
	return t
}

// Number returns the directory's term, which is the one that people see.
func (t Term) Number() uint64 { return uint64(t >> numberShift) }

// Round counts the takeovers of this shard alone since the directory's.
func (t Term) Round() uint64 { return uint64(t % eastWon / round) }

// Founder returns the region whose directory began the term's number, whatever rounds have followed.
func (t Term) Founder() pb.Region {
	switch {
	case t.Number() <= FirstTerm.Number():
		return pb.Region_REGION_UNSPECIFIED
	case t&eastWon != 0:
		return pb.East
	default:
		return pb.West
	}
}

// Tolerates returns the highest term number in which a region may have been deposed with no harm to
// what it wrote under t. That is t's own, unless West began it: East's takeover of that number outranks it.
func (t Term) Tolerates(region pb.Region) uint64 {
	if region == pb.West && t.Founder() == pb.West {
		return t.Number() - 1
	}
	return t.Number()
}

// Survivor returns the region whose takeover began the term. The first has none.
func (t Term) Survivor() pb.Region {
	switch {
	case t <= FirstTerm:
		return pb.Region_REGION_UNSPECIFIED
	case t&eastRules != 0:
		return pb.East
	default:
		return pb.West
	}
}

func (t Term) String() string {
	return fmt.Sprintf("%d.%d%s", t.Number(), t.Round(), t.Survivor().Name())
}
