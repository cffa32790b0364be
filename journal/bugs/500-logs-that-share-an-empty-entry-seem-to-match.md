# 500. Logs that share an empty entry seem to match

**How it showed.** A replica applies writes that its group never committed, in place of some that it did, and nothing tells of that. It takes all of these steps:

1. Copies of a region's nodes run beside the originals, and each set elects a leader in the same Raft term.
2. The two leaders' logs are of the same length, and end differently.
3. A follower of one gets the empty entry that begins the term, and not the entry after it.
4. It next hears a leader of the other set, from a later term. That one takes the empty entry for its own, and so all that precedes it.

**Cause.** The fix of [bug 392](392-logs-of-two-histories-seemed-to-match.md) compares histories, and the empty entry comes before the Restart that begins a new one.

**Fix.** Every append also names an anchor: the last earlier entry that begins no term, with a hash of the terms from there on. A follower with other entries there is erased as a rival, and files its writes.
A log that is trimmed at the empty entry finds its anchor in `Applied.TermEnds`.

**Two holes in the first fix.** It named an anchor only where the leader's own entry was empty, though the follower's alone may be. And it stepped over earlier empty entries without comparing them,
though the follower may have a write there. An independent test showed the second on real processes, where the replica diverged until the checksums found it.

**Cost.** Two numbers in each append.

**Not chosen.** A follower could refuse a match that ends on an uncommitted empty entry. That would add a round trip to ordinary elections.

**Tests.** `TestLogsThatShareOnlyATermsEmptyEntryDoNotMatch`, which plants the rival leader's message, and `TestALogThatIsTrimmedAtATermsEmptyEntryStillHasItsAnchor`. `TestAnAnchorCoversTheEmptyEntriesThatItStepsOver` has the second hole.

**Found by** a review of the fix of bug 392, made by a model.
