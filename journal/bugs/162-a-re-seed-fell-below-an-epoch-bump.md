# 162. A re-seed took over below an epoch bump

**How it showed.** East restarted, agreed an epoch bump with West, and wrote under epoch 20,000,000,000,003 in a cut. It then lost its disks. West took its tenants over to re-seed it,
and wrote one under 10,000,000,000,004. West had never lost a disk, so this is not what is left of [bug 33](33-a-failover-asked-for-a-false-vouch.md).

**Cause.** A region may write under a bump once the other has it as agreed, which is before the other has it in its failover term. A region's takeover therefore counts the agreed bumps.
A shard's takeover for a re-seed counted only those that the shard had been raised for. East's next bump usually came first, and hid this.

**Fix.** A shard does not take over for a re-seed until it allows for every bump that its directory has agreed (`holdReseedForEpochBump` in `mirror/upkeep.go`).
After 10 s it asks for a bump, since whoever proposed the last may have given it up. Asking at once gave a plain re-seed two bumps.

**Tests.** `TestAReseedPassesAnEpochBumpThatOnlyTheLostDisksHadUsed` and `TestAReseedDoesNotWaitForAnEpochBumpThatWasGivenUp`, in `test/stories`.

**Cost.** Such a re-seed waits until the directories have agreed a bump, which may be one more than before. The directory's bulletin and a shard's command each have a new field.

**Found by** the simulator, with seed 2051000019 of `77615d70`.
