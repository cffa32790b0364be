# 2460. A later branch reopened an order whose goods were restocked

**How it showed.** One takeover stranded East's cancellation of an order, and the next stranded West's "packed". A bulk replay made both, and left the order packed, its goods
back in stock, and nothing in the ledger. Any client could then cancel it again.

**Cause.** A later branch may follow the replays of an earlier one, since its writes came later. That is right for puts, but the add stays when its record is overwritten.

**Fix.** From level 5, the replay of a guarded add marks its records. To another branch it is then a later write, so what would overwrite it is `written`.
Below that level no mark can be written. The leader then looks at the writes that a replay would meet, and refuses it if one is such an add.

**Cost.** Such items need force. Before the upgrade is finished, the add is not seen once a later item of its own branch has replaced the record: `TestALaterBranchReopensNoRewrittenOrderBeforeTheUpgrade` is expected to fail.

**The checker** allows `written` on a record that has had such a replay.

**Test.** `TestALaterBranchReopensNoOrderWithoutForce`, and `TestNoOrderIsRestockedTwice`.

**Found by** a model, by reading.
