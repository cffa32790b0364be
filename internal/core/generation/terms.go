package generation

// Of two regions that have each taken over, the one with the higher failover term wins. Two that had both been down
// cannot tell which was first:
//
//  1. East takes over, and dies a minute later.
//  2. West returns, takes over in a term that is no higher, and serves for a week.
//  3. East returns and wins, and the week goes to the ledger.
//
// So the term of a recovery has the generation of its date in its high part. That part is worth no epochs. The low
// part goes on counting takeovers, and only that is given margins.
const (
	termsPerGeneration = 2000
	// firstRecoveryTerm is above every term of release 0.1.0, which counted seconds since 2025.
	firstRecoveryTerm = 1_000_000_000
)

// TermsUntil returns how many terms a recovery on that date leaves out, if it would otherwise have had this term.
// They count as one. It returns zero if there is no date, or if the term has reached it already.
func TermsUntil(unixMs int64, term uint64) uint64 {
	from, to := term/termsPerGeneration, firstRecoveryTerm/termsPerGeneration+OfDate(unixMs)
	if OfDate(unixMs) == 0 || to <= from {
		return 0
	}
	return (to-from)*termsPerGeneration + 1
}

// TermsBetween counts the failover terms that lie between two, without those that only stand for a date.
func TermsBetween(last, next uint64) uint64 {
	between := max(next, last+1) - last - 1
	if next < firstRecoveryTerm {
		return between
	}
	return between % termsPerGeneration
}
