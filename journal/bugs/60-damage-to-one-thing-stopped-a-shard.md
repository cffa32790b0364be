# 60. Damage to one thing stopped a whole shard, or a rejoin, for ever

Still open, in two forms: lost manifests, and an item of the ledger that all six replicas have lost.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| A rejoin met a lost undo after it had undone some writes. The re-seed that followed never began | The oldest write that was undone referred to one that the ledger did not have yet | The salvage takes that document from the outbox, or sends the write without what it overwrote (`ReadSalvage`) | `TestARejoinThatMeetsALostUndoAfterSomeStepsBecomesAReseed` |
| One region had lost an item of the ledger, and the other discarded it. The shard stopped | Repair goes by the checksum, and no replica had the item in its old state | A replica also offers a closed item as it was while open (`Recall`) | `TestAnItemThatOneRegionHasLostCanBeDiscardedInTheOther` |
| The sender of a re-seed had lost a part of a large item. The re-seed never ended | A snapshot could not go without such a part | It can, and the part is [sought afterwards](17-a-reseed-deleted-what-its-snapshot-lacked.md). Meanwhile the item is `incomplete`, and its replay is refused | `TestAReseedGoesOnWithoutALostPartOfAnItem` |
| An open item was lost in both regions. After the next takeover the survivor's shard stopped too, each time that it tried to match older items with their retries | The step that reads the item was made void, and proposed again | The leader proposes no such step while an item is lost (`ItemLost`) | `TestAnItemThatBothRegionsHaveLostDoesNotStopTheSurvivorOfATakeover` |

These cost nothing. The review's story of the lost item demanded that its discard be acknowledged in a cut, which [it no longer is](23-a-takeover-undid-decisions.md). The test only has it saved.

**What is open.** If all three replicas lose both manifests of a shard that has an unsent write, and that write has left the Raft log, the shard stays stopped in that region. Its files are intact, but they have no framing, so nothing can find the write in them.
To give way would be to give the write up on a guess. So the shard keeps all that it has, with an alarm, until [an operator chooses](../../docs/runbooks/damaged-data.md#a-shard-is-stopped-on-all-three-nodes).
Ending that needs files that can be read without their manifest, which is another format for the store, and has not been tried. `TestAShardThatHasLostItsManifestsHandsOverAnUnsentWrite` shows it, and is expected to fail.

An item that is lost on all six replicas still does two kinds of harm. Each has a test that is expected to fail.

- If a decision on it had not crossed the link, the other region can never apply that. Its shard makes the batch void, is sent it again, and receives nothing further: `TestTheDiscardOfAnItemThatBothRegionsHaveLostDoesNotStopTheLink`.
- If it is open, the matching after the next takeover never ends. The survivor serves, but the deposed region is not reinstated, and the survivor's idempotency records do not expire: `TestAnItemThatBothRegionsHaveLostDoesNotHoldUpAReinstatement`.

To put a note in the item's place would end both, but a replica that was only down would then delete the last sound copy. To pass over the item would let its retry be forgotten, and the write be made twice if the item came back.

If the node that has reassembled a shard dies just after its marker, the shard waits for it, with an alarm that names it. That needs two faults, and ends when the node starts, on an empty disk if need be:
`TestAShardIsReassembledAgainIfTheNodeThatDidSoLosesItsDisk`.
