# 1401. Summaries waited for each other

**How it showed.** Sixteen summaries of the ledger at once, over records of 1 MB, gave no answer in 40 s on crowded cores.
With 428 stranded writes in 4 shards, one took 1.1 s, and sixteen took 6 to 15 s. The node stayed within its 256 MiB.

**Cause.** A node makes one scan at a time, which bounds its memory, and each caller had a scan of its own. A caller who
gave up left its scan in the queue, in front of its next attempt.

**Fix.** Equal summaries that are waiting when a scan begins all take its answer. None joins a scan that has begun, since
that might not show a write which was made before it was asked.

**What is left.** Summaries of different tenants still take turns, for up to 10 minutes, and are not refused sooner. A region's
digest queues sixteen long scans by itself, so no shorter limit on the wait would be right. They are [refused if the scan ahead of them hangs](2080-a-summary-without-a-leader-hung.md).

**Test.** `TestEqualSummariesThatWaitTogetherShareOneScan`.

**Found by** a stress test, made by a model.
