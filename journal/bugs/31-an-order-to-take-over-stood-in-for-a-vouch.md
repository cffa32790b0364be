# 31. An order to take over stood in for a vouch

**How it showed.** A shard's three machines came back on disks that had been copied during a rejoin of long ago. West was dead, and an operator truly confirmed that. The shard took over from its old records:
epoch 9 was followed by 3, and a `both` write read `not_found`.

**Cause.** A shard that was rejoining was taken to have compared logs with its peer shard just now, so the order alone ended its wait. But the state that said so was on the old disks.

**Fix.** That shortcut is gone (`failover/decide.go`). The shard waits, and an alarm names `homeport vouch disks`, on which it takes over with its epochs raised as in [bug 32](32-a-reseed-was-given-up-under-old-epochs.md).

**Test.** `TestAnOrderToTakeOverDoesNotVouchForOldDisks`, in `test/stories`.

**Cost.** One more command, when a region loses power during its rejoin and the survivor then dies.

**Found by** an independent review of `cd3f5b49`.
