# 2630. A retried quota undoes a later one after an operator's takeover

**Open.**

**How it showed.** East sets a quota to A under a key, and then to B. Both are acknowledged. A rival takeover, or a takeover on old disks, leaves West without either. A is retried in West, and East rejoins. The quota ends at A, though a repeat should undo no later change. Seven stories of this passed at level 3, and failed when they were [told at the newest level](../findings/stories-at-the-shipped-level.md).

**Cause.** From level 4 a change of quota keeps no history of its retries ([safe writes](../decisions/safe-writes.md)). That takes a stranded change to be one that was never acknowledged, which is true only of an automatic failover.

**What was tried.** Keeping the history again, by one line in `noteQuotaTrail`, makes all seven pass. It then fails `TestTheRetryOfAQuotaThatWasNeverSafeStands`: the rejoin undoes an acknowledged retry of an attempt that nobody was told of. That takes only an ordinary failover, so it is the worse bug, and the change was dropped.

A fix must know whether the first attempt was acknowledged. A rival could mark its entries. But a region whose peer goes back to old disks has logged the delivery only a moment after the answer, so every answer would have to wait for that too. Refusing a survivor's keyed changes until the rejoin would leave an outage with no way to hold a runaway tenant back, and would not cover disks that return.

**Test.** Those seven stories in `test/stories/ledger/stranded_quota_test.go`, marked in every way but the cut.

**Found by** a model, by running old stories at the newest level.
