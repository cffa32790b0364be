# 725. A restore revived a tenant that was deleted meanwhile

**How it showed.** A tenant was deleted while `restore` waited at its question. It came back with all its documents.

**Cause.** Deletions were listed once, and whatever was missing later was created.

**Fix.** The plan lists the tenants that exist. One of those is never created again, and no other of its name is written: each commit names the epoch, and the tenant's identity is checked whenever that has changed. The restore names such a tenant, and fails.

**Cost.** One more listing of the tenants. A name that was free at the plan, and is both created and deleted before its turn, is still restored.

**Test.** `TestARestoreNoticesWhatChangedAfterItWasPlanned`.

**Found by** a review of the code, and situations from other systems' public reports, made by a model.
