# 60. Damage to one thing stopped a whole shard, or a rejoin, for ever

Still open, in one of its four forms: lost manifests.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| A rejoin met a lost undo after it had undone some writes. The re-seed that followed never began | The oldest write that was undone referred to one that the ledger did not have yet | The salvage takes that document from the outbox, or sends the write without what it overwrote (`ReadSalvage`) | `TestARejoinThatMeetsALostUndoAfterSomeStepsBecomesAReseed` |
| One region had lost an item of the ledger, and the other discarded it. The shard stopped | Repair goes by the checksum, and no replica had the item in its old state | A replica also offers a closed item as it was while open (`Recall`) | `TestAnItemThatOneRegionHasLostCanBeDiscardedInTheOther` |
| The sender of a re-seed had lost a part of a large item. The re-seed never ended | A snapshot could not go without such a part | It can, and the part is [sought afterwards](17-a-reseed-deleted-what-its-snapshot-lacked.md). Meanwhile the item is `incomplete`, and its replay is refused | `TestAReseedGoesOnWithoutALostPartOfAnItem` |

These cost nothing. The review's story of the lost item demanded that its discard be acknowledged in a cut, which [it no longer is](23-a-takeover-undid-decisions.md). The test only has it saved.

**What is open.** If all three replicas lose both manifests of a shard that has an unsent write, and that write has left the Raft log, the shard stays stopped in that region. Its files are intact, but they have no framing, so nothing can find the write in them.
To give way would be to give the write up on a guess. So the shard keeps all that it has, with an alarm, until [an operator chooses](../../docs/runbooks/damaged-data.md#a-shard-is-stopped-on-all-three-nodes).
Ending that needs files that can be read without their manifest, which is another format for the store, and has not been tried. `TestAShardThatHasLostItsManifestsHandsOverAnUnsentWrite` shows it, and is expected to fail.
