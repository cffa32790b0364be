# 953. A reused name kept its deletions running

**How it showed.** A name was created and deleted again and again. None of its operations ended, until their limit refused every other tenant's DELETE.

**Cause.** A deletion counted as unfinished while its name had any purge.

**Fix.** A purge lists the tenants that it is for. One that a late item of the ledger has begun is still for all. A DELETE that meets a tombstone joins only that tenant's operation, since an earlier one may now be done first.

**Rejected.** Naming one tenant: the next erasure often reaches the other region before its purge has ended.

**Cost.** None.

**Test.** `TestLaterDeletionsUnderANameDoNotKeepTheFirstRunning`.

**Found by** an independent test of the core, made by a model.
