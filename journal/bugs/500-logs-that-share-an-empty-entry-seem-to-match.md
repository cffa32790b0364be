# 500. Logs that share an empty entry seem to match

**How it showed.** A replica applies writes that its group never committed, in place of some that it did, and nothing tells of that. It takes all of these steps:

1. Copies of a region's nodes run beside the originals, and each set elects a leader in the same Raft term.
2. The two leaders' logs are of the same length, and end differently.
3. A follower of one gets the empty entry that begins the term, and not the entry after it.
4. It next hears a leader of the other set, from a later term. That one takes the empty entry for its own, and so all that precedes it.

**Cause.** The fix of [bug 392](392-logs-of-two-histories-seemed-to-match.md) compares histories, and the empty entry comes before the Restart that begins a new one.

**Fix.** An append that follows the first entry of a term also names its anchor: the last earlier entry that begins no term. A follower with another entry there is erased as a rival, and files its writes.
A log that is trimmed at the empty entry finds its anchor in `Applied.TermEnds`.

**Cost.** Two numbers in the first appends of a term.

**Not chosen.** A follower could refuse a match that ends on an uncommitted empty entry. That would add a round trip to ordinary elections.

**Tests.** `TestLogsThatShareOnlyATermsEmptyEntryDoNotMatch`, which plants the rival leader's message, and `TestALogThatIsTrimmedAtATermsEmptyEntryStillHasItsAnchor`. No seed or real run has shown the bug.

**Found by** a review of the fix of bug 392, made by a model.
