# 164. A forced creation was forgotten

**How it showed.** Both regions lost a tenant that had been moved, and its name was created again. One disk returned, and an operator forced the lost creation and its writes. A later disk's write was then refused for ever
as another tenant's, and the tenant's own token was not shown it. A forced run also met the writes before their creation.

**The cause.** The ledger looked for a creation only as the first item of each epoch. Rescued items all have the epoch of their filing, and sort by their offsets, which after a move are of two logs.

**The fix.** A rescued creation sorts before the writes of its epoch, and all the creations there are read (`creationsOf` in `shard/creations.go`).

**The tests** are `TestAForcedCreationLetsInTheWritesOfALaterDisk` and `TestATenantSeesTheItemsOfEachLostCreationThatWasForcedIntoIt`.

**The cost.** Two creations of one name that are rescued in one epoch are listed in no particular order.

**Found by** an independent tester of the rescue of writes, on real processes.
