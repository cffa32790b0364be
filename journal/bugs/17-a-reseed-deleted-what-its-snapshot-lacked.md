# 17. A re-seed deleted the receiver's old keys while the new ones lacked something

**How it showed.** In three ways, each with a sender that had lost a value:

- An item of the ledger was left out of the snapshot. The sender found it again later, and the receiver never got it.
- A run of a log was left out, and the receiver deleted its own sound copy.
- The receiver had a record only in one follower's Raft log. That node stalled as it was asked, its silence counted as "no", and the record went with the old keys.

**The cause.** The last piece of a snapshot deleted the old bank of keys, on the strength of a search that was made beforehand. Five earlier holes in that search had been patched one by one.

**The fix.** The search no longer decides what is deleted.

- A snapshot names every value that it lacks. A record has a stand-in, as before. Anything else has a note, in a table of its own (`shard/lacking.go`), and the leader seeks those values as it does records.
  What is decided about a missing item meanwhile is kept in its note, and applied when the item comes.
- The old bank stays after the switch for as long as the new one has a stand-in or a note. Searches and repairs, from both regions, go on reading it. One function deletes it: `releaseOldBank` in `shard/staging.go`.
- A shard has only two banks, so a later re-seed needs that room. It waits until everything that is lacking has been sought once more, with an answer from every replica that could have it.
- A search that a replica has not answered is not conclusive, and a replica that is up gets a minute for it.

A run that is found only after the switch is stored for the other region to fetch, but the receiver's log stays trimmed past it, and its readers are told so.

**The tests** are `TestTheOldBankIsKeptUntilTheNewOneIsWhole`, `TestAnItemThatComesAfterItsReseedIsGivenWhatWasDecidedMeanwhile`, `TestAnItemThatAReseedWentWithoutArrivesOnceItIsFound`,
`TestAReseedKeepsARunOfALogThatTheSenderHasWrittenOff`, `TestAReseedKeepsARecordWhoseHolderStallsDuringTheSearch` and `TestAnOldBankThatHasNothingMakesWayForTheNextReseed`.

**Holes in that fix,** all since mended:

| What went wrong | The test |
|---|---|
| A ledger that lacked an item called itself `complete`, and said that the item did not exist. It is now incomplete, and a decision on the item is `unavailable` | `TestAnItemThatAReseedWentWithoutArrivesOnceItIsFound`, `TestAnItemThatAReseedWentWithoutIsNotSaidToBeUnknown` |
| A note with a decision in it crossed in another re-seed, whose receiver filled the item in and dropped the note. A discarded item was open again | `TestAReseedThatFillsInAnItemKeepsWhatWasDecidedAboutIt` |
| Before a damaged shard gives way, it checks that it has found its unsent entries. The old bank's runs could pass for those | `TestTheRunsOfAKeptBankDoNotPassForUnsentWrites` |
| The checks of other items took an item that was lacking for one that never existed. Without a tenant's stranded creation, its writes were shown to another tenant of that name, and replayed into it, and the name was created again under a lower epoch. A rescued item was filed twice, and a retry was forgotten, so that the write was made twice. A lacking item now counts as [set aside](60-damage-to-one-thing-stopped-a-shard.md), and a scan of the ledger also meets the notes that it passes | `shard/missing_items_test.go` |

A shard that has lost its state on all three replicas does not know that it kept a bank, and `endReplay` deletes that without another search.

**What it cost.** A shard whose re-seed lacked something takes up to twice its room on the disk, with an alarm, until the value is found or the record is written again. For an item that no replica will ever have,
that lasts until the shard's next re-seed. The ledger is not called complete while it lacks an item, and a replay that depends on it is refused. If it may be a tenant's creation, only an admin can list that tenant's items. Documents that are deleted meanwhile stay in the old bank. The state has a new field and the bank a new table.

**Found by** an independent review of `cd3f5b49`.
