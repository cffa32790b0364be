# 723. A resolved write was resolved again

**How it showed.** An order was stranded, and so was its retry. A commit resolved the first item before the second was filed, and another resolved the second. One order took its stock twice.

**Cause.** A replay asked whether another item of the same write had been displaced. `resolves` did not.

**Fix.** Both ask `repeatsDisplaced`, for nested ids too. It also covers a write that a disk and a takeover listed under different keys, and a piece of a displaced whole; no test has those two.

**Cost.** None worth measuring.

**Test.** `TestAResolvedWriteIsNotResolvedAgain`.

**Found by** an independent test of the data and the audit of recorded requests, both made by a model.
