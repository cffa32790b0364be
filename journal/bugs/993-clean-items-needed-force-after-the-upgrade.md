# 993. Clean items needed force after the upgrade

**How it showed.** Under a name that had once had a deletion, the open items that 0.2.0 had filed became `tenant` conflicts.

**Cause.** They do not say whose they are, and the fix of [341](341-writes-to-a-revived-tenant-outlive-its-deletion.md) took every such item for a revived tenant's.

**Fix.** One that was written under an epoch in the present tenant's history is that tenant's. A region that revives a tenant gives it an epoch that nobody has used.

**Cost.** An item whose epoch is no longer among the tenant's last 32 still needs force.

**Test.** `TestAnUnidentifiedWriteIsNoCleanReplayUnderANameThatHadADeletion`.

**Found by** an independent test of the tools, made by a model.
