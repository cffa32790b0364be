# 96. A raise past an import passed for epoch bumps

**How it showed.** A tenant was imported from a cluster that had been through five epoch bumps, and its creation was stranded. The survivor had created that name too, and raised its tenant past the import.
Its disks then went back. The epoch bump that followed left the tenant as it was, and an epoch and `seq` were given out again.

**Cause.** How far a tenant's epoch has risen since its creation says how many bumps it allows for. That raise looked like five.

**Fix.** A handover says how much of its rise only passes where a stranded creation began, and the tenant's row leaves that out of the count (`passBase` in `shard/raise.go`). So does a takeover that passes an import which its own region has undone.

**Test.** `TestARaisePastAnImportIsNotTakenForEpochBumps`, in `internal/core`.

**Cost.** A handover has a new field, `imported_epochs`. Such a tenant's row, and the record of an undone epoch, have one more number at their end. If it is missing it is zero.
