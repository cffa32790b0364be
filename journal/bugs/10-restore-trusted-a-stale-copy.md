# 10. A restore trusted a stale copy

**How it showed.** During a cut, a record of East's tenant was deleted. `homeport restore --region west` said that it had restored the tenant, wrote nothing and exited 0.
With no flag, West's tenants could not be restored at all.

**Cause.** A restore writes only what differs. It compared the backup with whichever copy its client reached first, and that could be the old copy in the region that is not the owner.

**Fix.** `atOwner`, in `internal/operate/archive/owner.go`, asks for the tenant by a quorum read, and accepts the answer only from a region that owns the tenant and holds its lease. With `--region`, the question
goes through that region to the other. The records are then read in the owner's region, or in the near one once it has that write. If no owner can be asked in 30 s, the tenant is named and the command fails.

**Test.** `test/commands/testdata/restore-in-a-cut.txtar`.

**Cost.** One quorum read more for each tenant. A restore that cannot reach the owner now takes 30 s to fail.

**Found by** an independent review of `cd3f5b49`.
