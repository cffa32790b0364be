# 89. A halted shard took over, and stranded writes that both regions had

**How it showed.** West came back on old disks, and halted while East was sending again what it lacked. East then died. West took over by itself, and cut off a write that had been acknowledged as `both`.

**Cause.** A halted shard was left out of [the wait of a shard that is behind](20-a-takeover-stranded-writes-that-both-regions-had.md), because its inbox would never catch up.

**Fix.** It waits like any other (`ShardState.Behind`). Since it cannot catch up, it gives way as soon as it hears its peer shard, and is re-seeded (`ownership/reconcile.go`). If that region is gone for good, `homeport vouch disks` ends the wait.

Our first version judged that only on a hello, and none is sent while the link is healthy, so the shard stayed halted. It now greets. That version also gave way to a peer shard on old disks, which lacked entries
that had been trimmed here. It now gives way only to one that can re-seed it without loss. The other kind gives way itself.

**Tests.** `TestAHaltedShardDoesNotGiveWayToOneThatLacksWhatItHasTrimmed` in `shard/ownership`; `TestAHaltedShardThatIsBehindGivesWayOverALiveLinkAndKeepsItsUnsentWrite`, `TestAHaltedShardThatIsBehindDoesNotStrandAWriteThatBothRegionsHad` and `TestAHaltedShardThatIsBehindTakesOverOnceItsDisksAreAllThatIsLeft`, in `test/stories`.

**Cost.** Such a shard is re-seeded without an operator, so its own unsent writes go to the ledger, and only the nodes' logs say afterwards why it halted.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
