# 85. A shard that had lost its state took the wrong bank, and deleted the right one

**How it showed.** East had once been re-seeded, so its keys were in the second bank. It acknowledged writes in a cut. All three replicas then lost the shard's state, and the page of the index with its tenants.
The shard gave way to West, and its unsent writes were neither in force nor in the ledger, though their entries were intact.

**The cause.** Without its state, a shard took the bank with tenants for the one in use, and the first if neither had any. It handed over that empty bank, and the other was deleted as a spare.

**The fix.** The summary of the state that each Raft log keeps now says which bank is in use. That decides whenever the tenants do not, and an empty bank is never preferred (`secondBankInUse` in `shard/reassembled.go`). A returning replica that has lost its state uses the same rule.

**The test** is `TestAShardThatHasLostItsStateAndItsTenantsHandsOverTheBankInUse`.

**What it cost.** A field in the summary, and one in what a damaged shard entrusts to the other region.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
