# 68. A quota did not bound a tenant's disk during a cut

**How it showed.** During a cut, a tenant with a quota of 1.1 MB overwrote one record, and took 513 MiB of each disk in seconds. One with no quota could fill the disks at any time, until everybody's puts were refused.

**The cause.** A quota counted only records. Each write also stays in the outbox until the other region has it. And nothing but the limit on everybody's writes held back a tenant with no quota.

**The fix.** A leader counts what each tenant has written since its oldest undelivered write (`shard/undelivered.go`). That may be at most twice the room that is still left for writes, so a third of the room stays.
With a quota it may also be only 64 MiB, and 4 MiB more for each second since, though always as much as the quota. Beyond that the tenant's commits are `overloaded`, with nothing applied, and its neighbours go on.

No multiple of the quota would do as the bound. The benchmark's busiest shop holds under 1 MB, and by arithmetic writes about a gigabyte in a cut of 20 minutes. A tenant with no quota has no bound on its speed, since it may be being loaded.

Such a tenant could take the same room with records. So its puts are `disk_full` once the room for writes is less than half of what it holds, and less than a sixteenth of the disk or 1 GiB.

The room is that of the leader or of its roomiest follower, whichever is less, since that is where everybody's puts stop. Each node tells its room in its heartbeats.
The count is in the leader's memory. A new leader counts from nothing, but allows only a part of the room that is left by then.

**The tests.** `TestATenantWithAQuotaCannotFillTheDisksDuringACut`, `TestATenantWithNoQuotaCannotFillTheDisksDuringACut` and `TestATenantWithNoQuotaLeavesRoomForItsNeighbours`, in `test/stories`.
`TestABusyTenantWithAQuotaWritesThroughACut` and `TestATenantWithNoQuotaIsLoadedAtAnySpeedDuringACut` show that honest tenants go on.

**What it cost.** While the other region is cut off, down or far behind, a tenant with a quota is held to about 1.5 to 2 MB of documents a second, once it has written 64 MiB or its quota.
A single tenant can use only two thirds of the room for its backlog, and without a quota it is refused up to 1 GiB sooner than before. Each further tenant may take two thirds of what is left, so several together can still fill a disk.

**Found by** an independent review of `cd3f5b49`.
