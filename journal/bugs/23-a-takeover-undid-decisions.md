# 23. A takeover undid a discard, a quota or a move that had been acknowledged

**How it showed.** An operator discarded a stranded refund just as the link failed, and the region died. After the takeover the item was open, nothing said why, and a replay of everything made the refund.
A quota that was set in a cut, and a move that changed only a tenant's home, were undone with nothing left but a count.

**The cause.** Only writes and creations were filed. A discard was answered before the other region had it.

**The fix.** A discard is answered once both regions have it. And the survivor makes a stranded discard, quota or change of home again as it files it (`shard/decisions.go`). For a quota or a home it does so
only if nobody has changed that since the takeover, and the tenant is surely the same. Either way the takeover names the tenant, in `undone_settings_of`.

We did not answer a discard at once in a known cut, as is done for a quota. The survivor of that cut could replay the write before it heard of the discard, and a replay cannot be taken back.
The survivor could instead refuse replays until the other region is back, but then no older item could be reconciled after a region's death, and [the story of bug 6](06-a-stranded-replay-undid-a-newer-write.md) does just that.

We did not make them items of the ledger. They touch no record, so there is nothing for an operator to compare, and every program that reads the ledger would have had to learn two more kinds.

**A hole in the first fix.** It answered a discard at once while the other region was deposed. But a deposed region can take over in its turn, and then replayed the write without force. Now every discard waits.
Two older tests had demanded that answer. They now demand `unavailable`, that the discard is in force once the region is back, and that its repeat is acknowledged.

**Another.** If the tenant's creation was stranded too, its quota was dropped, and the replay of the creation brought the tenant back without one. The survivor now keeps such a setting
[until that tenant is created again](13-a-returning-replica-was-erased-with-its-unsent-writes.md), by a `rescue` entry (`TestAQuotaThatWasStrandedWithItsTenantsCreationIsSetWhenThatIsReplayed`).

**A third.** East set a quota in a cut, lost its disks, and was re-seeded. A later quota was acknowledged. Then all three of East's former disks returned together, as a shard, and their entry was stranded.
The old quota was set again, since only the tenant's watch knew of later changes, and that had ended with the re-seed. A stranded setting is now also compared with the decision in force, and yields to one of a later term,
or of the same term and a later epoch bump (`decidedSince` in `shard/decisions.go`, `TestLostSettingsDoNotReplaceLaterOnesThoughAllTheirDisksReturnTogether`). A decision is two bytes longer.

A quota or a home that was set in a cut is out of force from the takeover until the deposed region is back, as a stranded write is. A takeover names at most 20 such tenants of a shard, but counts and restores them all.

**The tests.** Those of `decisions_test.go`, in `test/stories` and in `internal/core/shard`.

**What it cost.** A discard takes a round trip of the link, and is not acknowledged in a cut or while the other region is down, though it is saved. So `homeport stranded discard` now sends many of a tenant's at once. The console still sends them in turn.

**Found by** an independent review of `cd3f5b49`.
