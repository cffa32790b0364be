# 2361. A ledger that was opened while empty stayed empty

**How it showed.** After a takeover and a rejoin, the page said "No such stranded writes" under "8 await a decision".

**Cause.** The list is read once, so that nothing moves under a hand that is about to decide. The heading follows the status. The summary by tenant did the same.

**Fix.** A page with no items has nothing to decide on, so it is read again every 2 s until it has some. An empty later page says only that there are no more.
An answer that a later request has overtaken is dropped.

**Cost.** One request at a time, at most every 2 s, while an empty ledger is on show.

**Test.** "an empty ledger" in `TestThePagesKeepUpWithTheCluster`.

**Found by** a model, testing on real processes.
