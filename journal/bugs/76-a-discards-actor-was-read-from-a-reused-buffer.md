# 76. A discard's actor was read from a reused buffer, and the regions never agreed again

**How it showed.** In seed 70000302 of the simulator the regions' digests differed for good. West had lost power and replayed its Raft log. After that, one item of its ledger was `resolved_by` ten bytes of another item.

**Cause.** A scan of the store lends each value only until the next. `matchStep` goes through the ledger after a rejoin, and decodes each item without a copy. If a takeover had stranded the item's discard, it kept the name of whoever made that, and wrote
it into an entry once the scan was over. Values that are still in memory are never written over, so the name was right the first time. On the replay the item came from a file, through a buffer that was then reused.
So replicas of one shard could write different entries, and the name could show bytes of another tenant's item.

**Fix.** The name is copied. Every other scan was read for the same mistake, and none has it. Under test a scan now lends a copy, and writes over that as soon as it has been visited (`spoiling` in `storage/readview.go`), so the next such mistake fails every time.

**Test.** `TestAStrandedDiscardThatIsFoundInTheLedgerKeepsItsActor`, in `test/stories`.

**Cost.** None. A name that has already been spoiled is not mended.

**Found by** the simulator's random runs.
