# 276. A missed conflict after damage

**How it showed.** With damaged disks and a false `confirm_down`, an item of the ledger did not say that a record of stock had been written since.

**Open.** Not traced. It may have the cause of bug 272.

**Test.** `TestDamageHidesNoConflictOfAStrandedEdit`, which is expected to fail.

**Found by** the simulator: seed 61081000087.
