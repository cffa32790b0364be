# 88. Deleted documents stayed in the ledger for ever

**How it showed.** A write was stranded and replayed, and its client then deleted the record. [deploy.md](../../docs/operations/deploy.md) says that what is deleted leaves the disks, but the closed item kept that document, and the one before it, for ever.

**The cause.** No item leaves the ledger, and nothing took the documents out of one.

**The fix.** A day after a shard last closed an item, each tenant's owner empties its closed items by an entry of the log (`shard/emptying.go`). An item keeps its id, its place, its idempotency key and its state, and loses its records' keys and documents.
The owner waits until the tenant has no open item, since one may refer to a closed item's documents, and until both regions have the decisions, since a takeover could otherwise open an item again.
The entry cannot be undone, so both regions carry it out even if it is stranded.

An item that was [set aside](60-damage-to-one-thing-stopped-a-shard.md) at that moment, or that [a re-seed had gone without](17-a-reseed-deleted-what-its-snapshot-lacked.md), at first came back whole and stayed so, in one region or in both.
Its note now says that it was emptied, and an item that comes back begins the wait again (`TestAnItemThatWasMissingWhenItsTimeCameIsEmptiedInBothRegions`).

If only one region lacked it and the other emptied it, the whole item was nowhere to be found, so the alarm never ended and the ledger was never complete. The entry now carries what is left of each item,
and that takes the place of the note (`TestAnItemThatOneRegionLacksComesBackWhenTheOtherEmptiesIt`). It adds about 100 bytes to the log for each item.

**The test.** `TestClosedItemsGiveUpTheirDocumentsOnceNothingCanNeedThem`, in `internal/core/shard`.

**What it cost.** A discarded write can be read for only a day after the last decision, unless the ledger was exported. A shard ticks for that day even if it is idle, and then reads its ledger once.
A tenant's closed items stay whole for as long as one of its items is left open.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
