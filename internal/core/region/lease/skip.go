package lease

import (
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Skip describes a takeover that left out terms, because the other region may have written in them. Each shard raises
// its epochs for each term between its own and the new one. That is enough only if the directory counted from the
// shard's term or a later one, and it cannot know the term of a shard that has no leader:
//
//  1. The shards of both regions go through East's term 3. East's directory forgets it, and is back in term 1.
//  2. West takes over in term 4, writes, and dies.
//  3. East leaves out term 2 and takes over in term 3. Its shards see nothing to do, and write under their old epochs.
//
// So each shard checks the count. One that is past the term that was counted from does not take over, and none writes
// until it has carried out this very takeover. The survivor then sees their terms, and takes over again.
type Skip struct {
	// ID tells the takeover from a forgotten one of the same term.
	ID uint64
	// From is the term that the directory counted from.
	From uint64
	// WasAbsent says that the survivor had been down. So it may have an earlier rival, and passes that one's epochs only if the dates of both orders were right.
	WasAbsent bool
	// Recovers says that this very takeover began the generation. See recovery.go.
	Recovers bool
}

// skippedIfAbsent is how many terms a region leaves out if it had been down, and its order has no date to go by. See supposeDeposed.
// It is far more than one rival can use.
const skippedIfAbsent = 100

func skipOf(r *leasepb.FailoverTerm, region pb.Region) Skip {
	if !r.IsSurvivor(region) || r.GetSkipped() == 0 {
		return Skip{}
	}
	return Skip{
		ID: r.GetTakeoverId(), From: r.GetTerm() - r.GetSkipped() - 1,
		WasAbsent: r.GetDated() || r.GetSkipped() == skippedIfAbsent, Recovers: r.GetRecoveredIn() == r.GetTerm(),
	}
}

// Miscounts reports whether a shard in that term must not carry out the takeover.
func (s Skip) Miscounts(term uint64) bool { return s != Skip{} && term > s.From }

// Fences reports whether a shard must not write, given the last takeover that it carried out.
func (s Skip) Fences(takeoverID uint64) bool { return s != Skip{} && takeoverID != s.ID }

func uncheckedOf(r *leasepb.FailoverTerm, region pb.Region) uint64 {
	if r.GetSurvivor() != region || !r.GetUnchecked() {
		return 0
	}
	return r.GetTakeoverId()
}

// PassedOver reports whether a shard must not write, since the other region was reinstated before it had checked the takeover. Its term may be
// as high as the takeover's, so that alone would not fence it. It waits until it has found with its peer shard that neither has
// been through the takeover, and has recorded the term as forgotten (mirror/upkeep.go).
func (s Standing) PassedOver(takeoverID, forgottenTerm uint64) bool {
	return s.Unchecked != 0 && takeoverID != s.Unchecked && forgottenTerm < s.Term
}
