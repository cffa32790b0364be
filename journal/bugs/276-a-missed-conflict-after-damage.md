# 276. A missed conflict after damage

**How it showed.** With damaged disks and a false `confirm_down`, an item of the ledger showed `guard` with no key, where the checker wanted `written`.

**Cause.** The checker was wrong. The item was the stranded retry of a stranded write, which a surviving commit had since resolved. So `resolves` excludes it, and it cannot be replayed even by force.
That conflict comes before any of a record, and `checkVerdict` took it for a record's guard.

**Fix.** The checker accepts `guard` over a later write only if it has no key and the history has a commit or a closed item that excludes it.

**Test.** One history in `TestAllowed`, and two in `TestViolations`. `TestAStrandedRetryOfAResolvedWriteIsNotMade` has the system's part.

**Found by** the simulator: seed 61081000087.
