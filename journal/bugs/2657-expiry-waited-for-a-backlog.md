# 2657. Expiry waited for a backlog

**How it showed.** After a cut healed, a due cart stayed for 188 s, until a neighbour's backlog had crossed. While the other region's disks were full, a shard expired one step and then nothing. 0.4.0 took at most 10 s in both.

**Cause.** The fix of [2403](2403-a-build-outran-the-link.md) had each step wait until the one before was delivered, while a shard has a backlog. That one lay at the backlog's end.

**Fix.** Only builds and clearing wait so. Expiry is held by the window that holds a flood of deletes, and by nothing else.

**Cost.** Expiry adds its keys to a backlog unhindered, as clients' deletes do.

**Test.** `TestExpiryGoesOnWhileABacklogDrains`.

**Found by** a model, testing on real processes.
