# 2460. A later branch reopened an order whose goods were restocked

**How it showed.** One takeover stranded East's cancellation of an order, and the next stranded West's "packed". A bulk replay made both, and left the order packed, its goods
back in stock, and nothing in the ledger. Any client could then cancel it again.

**Cause.** A later branch may follow the replays of an earlier one, since its writes came later. That is right for puts, but the add stays when its record is overwritten.

**Fix.** From level 5, the replay of a guarded add marks its records. To another branch it is then a later write, so what would overwrite it is `written`.

**Cost.** Such items need force. Before the upgrade is finished no mark can be written, so the order is still reopened then. No replay restocks it twice.

**Test.** `TestALaterBranchReopensNoOrderWithoutForce`, and `TestNoOrderIsRestockedTwice`.

**Found by** a model, by reading.
