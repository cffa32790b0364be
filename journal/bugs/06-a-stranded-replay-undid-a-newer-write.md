# 06. A stranded replay undid the replay of a newer write

**How it showed.** A client wrote `a=1`, deleted `a`, and wrote `a=3`, and a takeover stranded all three. An operator replayed the first two, and a second takeover stranded those
replays. The third was then replayed. The stranded replays were new items with no conflict, so a replay of everything, with no force, deleted a record whose last write was a put.

**The cause.** A stranded replay was placed in the order by its own epoch, which is later than that of every write of its original's branch.

**The fix.** A stranded replay is judged as itself and as the client's write that it descends from, and has the conflicts of both. If that write has been made again, so has the replay,
whether or not its idempotency key is still known. `shard/order.go` now holds all that decides whether one write may follow another.

**The tests.** `TestAStrandedReplayIsNoNewerThanItsOriginal`. `TestRandomStoriesOfTakeoversAgreeWithTheModelOfTheLedger` compares 300 stories of writes, retries, replays, discards and takeovers with a model that
knows only when clients made their writes. A second test of that model demands that writes which were all stranded replay in order with no force, so that the rule cannot be met by refusing everything.
A third adds rival takeovers and re-seeds. The checker of histories demands this rule too, and [that of bug 47](47-the-ledger-misjudged-replays.md) about what a replay replaced.

**What it cost.** A stranded replay that had been forced must be forced again. An item stores the seq of the write that closed it.

**Found by** an independent review of `cd3f5b49`.
