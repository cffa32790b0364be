# 53. What the witness remembered left a region fenced for ever

**How it showed.** A survivor lost its route to the witness, reinstated the other region, and later died. The witness still held its vote, and granted the other nothing. And a cluster that was
rebuilt beside a running witness adopted the old failover term, said `serving`, and refused every write.

**Cause.** Only the survivor itself could release its vote. And a region acknowledges nothing under a term before the one in which it was deposed, but only a rejoin raised its shards' terms.

**Fix.** A reinstatement carries the survivor's next attempt, so the other region's asks release the vote too (`witness/boot.go`). A shard that agrees with its peer shard on a term before a takeover that is
over records that takeover as forgotten, and is no longer fenced by it (`mirror/upkeep.go`). That needs the link, and [no takeover in the peer shard's log](57-no-true-word-ended-two-waits.md), so a `vouch` alone never lifts this fence.

**Tests.** `test/stories/takeovers/witness_test.go`.

**Cost.** Such a cluster takes its first writes about 7 s late. Shards have a new command and a new field, and a failover term has two.

**Found by** an independent review of `cd3f5b49`.
