# 276. A missed conflict after damage

**How it showed.** With damaged disks and a false `confirm_down`, an item of the ledger did not say that a record of stock had been written since.

**Open.** The item showed `guard` with no key, which says that a `resolves` excludes it, so no replay of it is made. `checkVerdict` in the checker does not allow for that, and is probably what is wrong.

**Test.** `TestDamageHidesNoConflictOfAStrandedEdit`, which is expected to fail.

**Found by** the simulator: seed 61081000087.
