# 137. `verify` called equal ledgers different

**How it showed.** While a ledger was being reconciled, `homeport verify` said that the regions differed though they had caught up. They were identical.

**Cause.** An item's hash included `current_digest`, which changes whenever a client writes the record. And the two ledgers are read at different moments, so each look found some decision in flight.

**Fix.** The hash leaves out all that an item shows of its current records, and an item is named only if it differs at every look (`operate/verify/tenant.go`).

**Test.** `TestAnItemIsAlikeWhateverItsRecordHoldsNow` and `TestOnlyAnItemThatDiffersAtEveryLookIsNamed`, in `internal/operate/verify`.

**Cost.** A ledger that really differs is read five times as often.

**Found by** an independent tester of the operator's tools, on real processes.
