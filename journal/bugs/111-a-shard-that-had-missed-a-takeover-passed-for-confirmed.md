# 111. A shard that had missed a takeover showed stranded writes as confirmed

**How it showed.** In an earlier [check of the promises](../../test/promises/verdicts.md). West took over and then stopped. East woke, and was told to take over in its turn. For the seconds until its shards did, it showed writes that West's takeover had stranded, without `Homeport-Unconfirmed`.

Looking for the cause found a worse case, with no rival. West takes over, and one of its shards then loses two machines. East is [reinstated without that shard](57-no-true-word-ended-two-waits.md).
Its copy refused writes, but showed the stranded ones and none of West's, as confirmed, until those machines returned. A backup takes the lack of that mark as proof that it is reading the owner.
East also called its ledger and the takeover's counts `complete`, without that shard's stranded writes.

**Cause.** A write is acknowledged only if the region's lease covers its shard, which must have missed no takeover. A read was marked only if the region had no lease at all.

**Fix.** Reads make the same check as writes (`covers` in `router/fence.go`), against the shard as it was before the read. A list that runs through several shards is marked if any of them is,
and such a shard keeps the ledger from being `complete`.

Once East's shard has taken over, those writes are in force in East, and are shown without the mark. If East then loses to its rival they are undone, [as are all the loser's answers](../findings/loose-ends-moves.md).

**Tests.** `test/stories/takeovers/undone_answers_test.go`.

**Cost.** A few more reads are marked, in the seconds around a takeover or a rejoin. A batch of reads looks at the lease twice, and again wherever two shards differ in their terms.

**Found by** an independent reader's check of the promises, on real processes.
