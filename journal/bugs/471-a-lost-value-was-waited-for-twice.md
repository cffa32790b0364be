# 471. A lost value was waited for twice

**How it showed.** Seed 1022007935, without its standing word, on 9aff209c: a shard did not replicate within the 90 s that a run allows.

**Cause.** On old disks, a damaged node had the only copy of some entries of the outbox. Its followers refused its snapshot for a minute, until it had written those off.
It then handed over to one of them, which began a minute of its own before it would re-seed the other region.

**Fix.** A value that comes written off in a snapshot is asked for once more, and is then written off there too (`cameWrittenOff` in `replica/repair.go`).
The sender could have acted on it by then in any case.

**Found by** `TestSeedsThatOnceFailedWithoutAStandingWord`, which is its only test.
