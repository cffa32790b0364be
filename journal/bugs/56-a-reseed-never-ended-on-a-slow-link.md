# 56. A re-seed never ended on a slow link

**How it showed.** At 4 Mbit/s a shard with one large stranded commit was never re-seeded. At 16 Mbit/s nor were 48 shards of ordinary records.

**The cause.** Each question had a fixed five seconds, however large it was and however many shards were ahead of it, and a timeout began the re-seed again.

**The fix** is in `ask`, in `mirror/reseed.go`. A question times out only if the survivor's node has answered no shard for a while. That while allows for the question's size, and is twice what the last answer took, so it doubles
with each repeat, up to five minutes. A question that times out is asked again: it names the piece that it wants, and the survivor keeps its snapshot and its last piece for that. A new leader on either side, or a cut, still starts the shard's snapshot again.

**The tests** are `TestAReseedCarriesALargeCommitOverASlowLink`, `TestEveryShardOfAnEmptyRegionIsReseededOverASlowLink` and `TestAReseedResumesAfterALostPiece`.

**What it cost.** A new field in the question. The survivor holds one piece more in memory for each shard that it is sending, and keeps a snapshot that its peer has given up for ten minutes, where it used to for ten seconds.

**Found by** an independent review of `cd3f5b49`.
