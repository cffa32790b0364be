# 2580. A takeover after a restore's stranded raise takes an epoch down

**Open.**

**How it shows.** A cut begins just as a restore raises the epoch of a tenant that exists, so the restore fails. A client writes the tenant in the cut, under the raised epoch. After a takeover the survivor's epoch is lower than that, until the rejoin raises it. The write is stranded and filed as usual.

**Cause.** The fix of [2325](2325-a-restore-repeated-numbers-and-epochs.md). A new tenant takes no write until its creation is safe, but nothing holds writes back for the raise. That fix stays, since without it every tenant that was made ready kept a low epoch.

**What was weighed, on paper.** The router's hold for a creation goes by a tenant that has no write, and the raise comes with one. A refusal in `apply` would read the history at every later write of such a tenant, unless its row had the raise's offset. The best way seems to be two steps: a safe write that only announces the base, which any takeover then passes as it does an undone one, and then the raise.

**Test.** `TestATakeoverPassesTheEpochOfARestoreThatWasCutShort` is marked.

**Found by** a model, testing on real processes.
