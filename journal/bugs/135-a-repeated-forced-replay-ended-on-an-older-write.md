# 135. A repeated forced replay ended on an older write

**How it showed.** An order was stranded as `placed` and then as `shipped`. `homeport stranded replay --all --force` was refused the first for a quota, and made the second. Repeated without the quota, it put `placed` over `shipped`, and exited 0.
A takeover during a run did the same, by stranding its first replays.

**Cause.** The conflict `earlier` keeps a record's items in order, and force overrides it. The command relied on going through them in order, which holds only if none is left behind.

**Fix.** A replay can be `in_order`. The shard then refuses it, even by force, if one of its records holds a later item that was made again (`overtaken` in `shard/resolve.go`). A stranded replay has its original's place.
The command asks for that unless it is given one id alone. The record ends on the later write, and the item stays open for the operator.

**Two holes in the first fix,** found by another tester, were among rescued items. They are listed under the epoch of their filing, so one run could end on an older write if the tenant had moved, or a later write had been stranded.
The shard now compares the epoch and offset at which each was written (`comesNoLater`), and leaves open what it cannot order. The list's own order is unchanged, since items are looked up by it.
And without a takeover no tombstones were kept, so the replay of a later delete went unseen. A write that closes an item now always leaves them.

**That repair refused later writes,** as a third tester found. A lost delete and a command of a Raft log have no epoch of their own, and it used that of their filing, so a run could stop at a delete or an old record and call the later write overtaken.
Such items now go by their offsets in one log, and commands follow what has a place. A lost delete cannot be ordered against a write in the other region's log, nor against a stranded write of another incarnation. The second of the two is left open, and the refusal says to compare them.

A third tester lost two histories in turn. An older lost delete was then forced over a later put, since their offsets were compared. A lost delete now has the epoch bumps of its history, and a write past those is later (`lostBefore`).
The same tester had an old command of a Raft log forced over a later entry from another disk. Such a command has only an upper bound for its place, so it is now left open beside any whole entry.
It was still forced if a third disk had brought that entry's record as an `incomplete` item, and that was made first. A command is now ordered only against other commands (`TestAnOldCommandIsNotForcedOverThePieceOfALaterEntry`).

**A fourth tester found three more holes,** so the guesses were taken out. Offsets were still compared across two lost histories. An imported tenant's epoch passed for epoch bumps. And a delete that its client had retried had no tombstone by the time a disk brought back the put before it.
`comesNoLater` now knows four things: the order of stranded writes, of two known epochs, of offsets in one incarnation of a log, and of two commands of one region whose clocks agree with their order. Any other pair is not ordered, and `lostBefore` is gone.
For an absent record the shard reads the ledger's own deletes of it (`remadeDeletes`), unless a takeover's tombstones are complete. So a replay no longer leaves tombstones without a takeover. The replay waits if an item that it would be compared with is missing.

**Test.** `in_order_test.go` in `internal/core/shard`, and `test/commands/testdata/replay-overtaken.txtar`.

**Cost.** A request has one more field. An item that was overtaken must be discarded, or forced alone. So must one that is later but cannot be shown to be, such as a lost delete after a restart, or a command of a Raft log after an entry. So must a write of a lost history that followed a restart of its shard's processes, even one in turn, if an earlier write of that history touched the same record. The run then exits with an error, and the record holds the other write until the operator decides. If a client has written the record since the later replay, force overwrites that, as it always does.
It also overwrites the replay of a put that was closed, with all its tenant's others, before this one reached the ledger. By then that is a write like any other, and the item shows it as `current`. The first fix's help text claimed otherwise.

None of that breaks a promise. An item that is refused stays open, and the command says so. Only a replay without force is promised never to overwrite a later write, and [the API](../../docs/reference/api.md) gives these limits of `in_order`.

**Found by** an independent tester of the operator's tools, on real processes.
