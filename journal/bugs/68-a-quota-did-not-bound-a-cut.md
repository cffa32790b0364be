# 68. A quota did not bound a tenant's disk during a cut

**How it showed.** During a cut, a tenant with a quota of 1.1 MB overwrote one record, and took 513 MiB of each disk in seconds.

**The cause.** A quota counted only records. Each write also stays in the outbox until the other region has it.

**The fix.** A leader counts what each tenant with a quota has written since its oldest undelivered write (`shard/undelivered.go`). That may be 64 MiB, and 4 MiB more for each second since, but at most twice the room that is
still left for writes. It may always be as much as the quota. Beyond that the tenant's commits are `overloaded`, with nothing applied, and its neighbours go on.

No multiple of the quota would do as the bound. The benchmark's busiest shop holds under 1 MB, and by arithmetic writes about a gigabyte in a cut of 20 minutes.

The count is in the leader's memory, so no format changed. A new leader counts from nothing, but allows only a part of the room that is left by then.

**The tests.** `TestATenantWithAQuotaCannotFillTheDisksDuringACut` and `TestABusyTenantWithAQuotaWritesThroughACut`, in `internal/core`.

**What it cost.** While the other region is cut off, down or far behind, a tenant with a quota is held to about 1.5 to 2 MB of documents a second, once it has written 64 MiB or its quota.

**What is still open.** A tenant with no quota, and no `default-quota`, has no such bound, so it can still take the room of all. `TestATenantWithNoQuotaCannotFillTheDisksDuringACut` is expected to fail. No fix was tried.
