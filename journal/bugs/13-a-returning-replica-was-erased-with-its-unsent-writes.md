# 13. A returning replica was erased with its unsent writes

**How it showed.** East took writes in a cut, started once with its volumes not mounted, and was re-seeded. Its real disks were then put back, and each was erased.
One run lost 17,847 acknowledged writes that were on an undamaged disk. Founders that returned first on empty disks did the same, and so did a mistaken `vouch disks`.

**The cause.** A replica that its group has left behind handed over only its Raft log. Writes that had left that log were in its outbox, which the next snapshot replaced.
Keys were deleted in three places, and none of them asked what the keys held.

**The fix.** One function, `destroy` in `replica/erase.go`, deletes keys: for a snapshot, a merge, a move or a new founding. The leader's offer or report says which places of the two logs it has.
The replica applies the rest of its old Raft log in memory, so that every write has a place, and copies to a file each write whose place the leader lacks: those in its outbox and its inbox, and the items of its ledger.
If its logs have trimmed or lost such entries, it copies the records that they left, and the commands that it still has. Only then are the keys replaced. If the file cannot be written, or the disk refuses a read, the keys stay and an alarm says so.
The node hands the file to the leader, starts over after a restart, and deletes it last. Until then an alarm names the node, and the ledger is not called complete.

We did not keep the keys themselves until the writes were filed. The leader may need this very replica to commit them, and the replica may need the snapshot before it can take an entry.

**The tests** are in `internal/core/erasing_test.go`, from `TestDisksThatArePutBackOneAtATimeGiveTheLedgerTheirOutboxes` on.

**The cost.** Such a replica reads its logs and its ledger before it takes a snapshot, and needs room for the writes, with no dictionary to compress them. The files in `copies/unfiled` are new, as are some fields of offers, reports, heads and items.
The items are `outcome_unknown` and have no token, so they are replayed only by force.

**A hole in the fix.** A replica whose index was damaged set aside what it could find, and its segments were then deleted with the rest. Now it first copies its files to a folder in `copies/unfiled`,
and an alarm names that folder until someone takes it away (`replica/unindexed.go`). We copy and do not move, so that a crash at any point leaves the replica as it was. That takes as much room again as the replica, and without the room it stays behind, with an alarm.
It cannot tell whether the hidden keys owed anything, so the alarm may be needless. The test is `TestAReturningDiskThatHasLostItsIndexKeepsItsFiles`.

**Another.** A rival history listed no further loss if its node had been replaced by the time it returned, since only a voter could ask for a restart. A replica that has moved away now asks in its reports,
and stays until the leader's lineage has grown (`replica/rival.go`). That costs what it does for a voter: an election, and a confirmation by the other region. The test is `TestTheLossOfARivalThatHasMovedAwayIsListed`.

**What is left.** Each of these is still open, and has a marked test in `internal/core/returning_test.go`.

- A returning replica that has lost both its manifests gives the ledger only the writes of its Raft log. A page of its index that is destroyed in both copies likewise hides the keys that it locates.
  Its files are kept, but no command reads them. To file their writes would take a reader that rebuilds an index from bare segments, which we have not written.
- If both regions lose a delete whose entry was trimmed, and it has left the Raft log too, no item tells of it.
- Moves, quotas and discards are neither filed nor made again. We read the code for this and wrote none. The ledger has no kind of item for them, and to make one again blindly
  could overwrite a later quota or hand a tenant back: the other region's log may have been trimmed of the change that would show it to be stale.

A loss window covers all three.
