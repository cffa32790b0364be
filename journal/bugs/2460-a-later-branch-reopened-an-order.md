# 2460. A later branch reopened an order whose goods were restocked

**How it showed.** One takeover stranded East's cancellation of an order, and the next stranded West's "packed". A bulk replay made both, and left the order packed, its goods
back in stock, and nothing in the ledger. Any client could then cancel it again.

**Cause.** A later branch may follow the replays of an earlier one, since its writes came later. That is right for puts, but the add stays when its record is overwritten.

**Fix.** From level 5, the replay of a guarded add marks its records. To another branch it is then a later write, so what would overwrite it is `written`.
It marks the records that it only checks too: the enumeration showed that a restock under a check was reopened at level 5.

Below that level no mark can be written. The first fix looked at the writes that a replay would meet, and missed an add that a later item of its own branch had replaced, or that only checked the record.
So nothing is searched for. If the tenant has any stranded add or merge, and its first replay since the fork left no marks, every write over another branch's replay is `written`. That goes on after the upgrade, for those replays.

**Cost.** Such items need force. It takes two takeovers that strand writes of one record.

**The checker** allows `written` only where the item would overwrite another branch's replay, and either of those two conditions holds.

**Test.** `TestALaterBranchReopensNoOrderWithoutForce`, `TestALaterBranchReopensNoRewrittenOrderBeforeTheUpgrade`, and `TestNoOrderIsRestockedTwice`.

**Found by** a model, by reading.
