# 2631. A deleted tenant's quota came back by a re-seed or a returning disk

**How it showed.** East creates a tenant, sets its quota and deletes it. West takes over without any of that, and creates the name under the same key. When East was re-seeded, or one of its lost disks returned, the new tenant got the deleted one's quota.

**Cause.** The survivor meets the setting before the erasure that follows it. A rejoin therefore marks such settings as it undoes them. The other two routes did not.

**Fix.** A re-seed marks them by the same function, from level 5. A returning disk sets none of them aside, at any level.

**Cost.** One read for each such setting.

**Tests.** `TestATenantThatASurvivorCreatesAgainTakesNoQuotaOfTheDeletedOne` on old disks, and `TestATenantThatIsCreatedAgainTakesNoQuotaOfADeletedOneFromAReturningDisk`. Each has a planted bug.

**Found by** a model, by [running old stories at the newest level](../findings/stories-at-the-shipped-level.md). It found the second route by reading.
