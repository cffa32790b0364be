# 500. Logs that share an empty entry seem to match

**Open.** `TestLogsThatShareOnlyATermsEmptyEntryDoNotMatch` is marked. It plants the rival leader's message. No seed or real run has shown this.

**How it shows.** A replica applies writes that its group never committed, in place of some that it did, and nothing tells of that. It takes all of these steps:

1. Copies of a region's nodes run beside the originals, and each set elects a leader in the same Raft term.
2. The two leaders' logs are of the same length, and end differently.
3. A follower of one gets the empty entry that begins the term, and not the entry after it.
4. It next hears a leader of the other set, from a later term. That one takes the empty entry for its own, and so all that precedes it.

**Cause.** The fix of [bug 392](392-logs-of-two-histories-seemed-to-match.md) compares histories, and the empty entry comes before the Restart that begins a new one.

**Fixes that were not made.** An append could also name the term of the last entry that is not empty, which the leader would have to track.
Or a follower could refuse a match that ends on an uncommitted empty entry, so that the leader tries further back.
Either changes ordinary appends or elections, and so needs fresh sweeps.

**Found by** review of that fix.
