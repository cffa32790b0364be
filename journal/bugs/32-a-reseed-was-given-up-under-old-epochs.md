# 32. A re-seed was given up, and epochs were counted from the old records

Still open in part.

**How it showed.** East came back on old disks, and West died while it was re-seeding East. After a true `vouch disks`, East wrote a tenant under a lower epoch than West had.

**Cause.** The takeover allowed for the takeovers that the records lacked, but not for the moves.

**Fix.** Every takeover that rests on `vouch disks` raises all of the shard's tenants by a further 10,000 (`epochsOfOldRecords` in `shard/raise.go`). A move adds one. Nothing that is left can say how many there were, so this is a margin, like that of an epoch bump.
It cannot be a whole bump, which the other region must first agree to.

**Test.** `TestNoEpochFallsWhenAReseedOfOldDisksIsGivenUp`, in `internal/core`.

**Cost.** Those epochs jump. The command has a new field, `old_records`, and applies as before without it.

**A hole in that fix.** A tenant that the old records lacked altogether was created again below the epochs that it had had. The takeover's entry and record now keep the margin (`forgotten_epochs`, zero in earlier ones),
and a creation adds it. `TestATenantThatOldDisksLackIsCreatedAgainAboveItsEpochs` shows it.

**What is still open.** If the dead region returns after all, and takes over in turn before the two have met, it writes below the margin until they do. Its alarm says that it may. Before the margin, that took two regions whose directories had both been down.
Now it is enough that one shard of the earlier had rebooted. `TestALaterRivalPassesATakeoverOnVouchedDisks` shows it, and is expected to fail. Every takeover by a region that had been down would have to add a greater margin still.
