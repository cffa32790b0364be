package apply

import (
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/ownership"
)

// A takeover that is no recovery stays in its generation, since the other region may be running and could not learn of
// a new one. If it cannot see all that the other did, it adds a margin:
//
//	a move, or a takeover that has missed nothing    1 or 2
//	a takeover from records that may be old          epochsOfOldRecords
//	each earlier term, if the records may lack any   EpochsPerTerm
const (
	// epochsOfOldRecords is for the moves that a shard's records may have forgotten, when neither the peer shard nor an
	// operator has said that they are current.
	epochsOfOldRecords = 10_000
	// EpochsPerTerm is more than a takeover adds for its own term, even from old records. It does not matter whether
	// the term was left out or forgotten, or who had it: a takeover passes every takeover of a lower term.
	EpochsPerTerm = epochsOfOldRecords + 1_000
	// mostMargins bounds all the margins of a shard's life. A creation begins above them, and its tenant may then rise
	// by mostRise, so the two together stay below generation.Step.
	mostMargins = 20_000_000
)

func termsBetween(last, next ownership.Term) uint64 {
	return generation.TermsBetween(last.Number(), next.Number())
}

// missedTerms counts the directory's terms between the last takeover that was applied here and a new one.
func (c *Change) missedTerms(term ownership.Term) uint64 {
	last := ownership.FirstTerm
	if n := len(c.State.Takeovers); n > 0 {
		last = ownership.Term(c.State.Takeovers[n-1].Term)
	}
	return termsBetween(last, term)
}

// marginToLevel returns what a takeover in that term must add for the terms before it, if it adds anything. It is not
// enough to count those that the records lack:
//
//  1. The takeovers of terms 2 and 3 miss nothing, and add 1 each.
//  2. West takes over in term 4 from records of term 1. It cannot know that, and adds EpochsPerTerm for each.
//  3. East was only cut off, and takes over in term 5. Its records lack one term, which is less than West added.
//
// So it makes up what the earlier takeovers did not add. All margins together then depend on the term alone.
func (c *Change) marginToLevel(term ownership.Term) uint64 {
	terms, last := c.missedTerms(term), ownership.FirstTerm
	var added uint64
	for _, t := range c.State.Takeovers {
		this := ownership.Term(t.Term)
		terms += termsBetween(last, this)
		if last.Number() < this.Number() && this.Number() < term.Number() {
			terms++
		}
		added += t.ForgottenEpochs
		last = this
	}
	return terms*EpochsPerTerm - min(terms*EpochsPerTerm, added)
}

// affordsMargin reports whether a takeover in that generation may add so much.
func (c *Change) affordsMargin(margin, epochBumps uint64) bool {
	if margin == 0 || generation.Wide(epochBumps) {
		return true
	}
	for _, t := range c.State.Takeovers {
		if t.ForgottenEpochs < generation.Step { // A larger one is of the wide scale, and a raise has absorbed it.
			margin += t.ForgottenEpochs
		}
	}
	return margin <= mostMargins
}

// epochsOfTakeovers bounds what takeovers can have added to the epoch of a tenant that is unknown here. It counts the
// terms that were left out too, since a rival may have created or raised that tenant in one of them, and the epoch
// bumps, which stand for takeovers that may have been forgotten. Old records may lack the tenant itself, and all its
// moves.
func (c *Change) epochsOfTakeovers() uint64 {
	var count, forgotten uint64
	last := ownership.FirstTerm
	for _, t := range c.State.Takeovers {
		count += 1 + termsBetween(last, ownership.Term(t.Term))
		forgotten += t.ForgottenEpochs
		last = ownership.Term(t.Term)
	}
	return 2*count + forgotten + generation.Epochs(c.ShardState.Outbox.EpochBumps)
}
