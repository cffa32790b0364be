# 96. A raise past an import passed for epoch bumps

**How it showed.** A tenant was imported from a cluster that had been through five epoch bumps, and its creation was stranded. The survivor had created that name too, and raised its tenant past the import.
Its disks then went back. The epoch bump that followed left the tenant as it was, and an epoch and `seq` were given out again.

**Cause.** How far a tenant's epoch has risen since its creation says how many bumps it allows for. That raise looked like five.

**Fix.** A handover says how much of its rise only passes where a stranded creation began, and the tenant's row leaves that out of the count (`shortOf` in `shard/raise.go`). So does a takeover that passes an import which its own region has undone.

At first the tenant was only lifted to just above the import, which swallowed whatever it had gained for bumps and takeovers. A survivor that forgot that raise made it again, after its bump, under the same epoch.
So did one that forgot a creation above the import. And a takeover that knew of the import and of a bump passed each, but not both together. Now the difference between the two creations is added to the epoch, so the order does not matter.

**Tests.** `TestARaisePastAnImportIsNotTakenForEpochBumps` and `TestCreatingAboveAnImportAgainDoesNotSwallowAnEpochBump`, in `test/stories`.
`TestAnEpochBumpCountsThoughAnImportIsPassedAfterIt` and `TestATakeoverPassesAnImportAndAnEpochBumpTogether`, in `internal/core/shard`.

**What it cannot do.** A survivor that has forgotten the import itself writes below it until the other region has sent it again. Nothing bounds an import, as [nothing bounds the bumps](33-a-failover-asked-for-a-false-vouch.md), and the same alarm says so.

**Cost.** A handover has a new field, `imported_epochs`. Such a tenant's row, and the record of an undone epoch, have one more number at their end. If it is missing it is zero.
A tenant whose stranded namesake began higher is raised by the difference even if it has passed that one already, which costs a client one `stale_epoch`. A command in an older Raft log that passes such a creation may give a higher epoch now.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
