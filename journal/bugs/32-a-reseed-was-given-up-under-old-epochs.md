# 32. A re-seed was given up, and epochs were counted from the old records

**How it showed.** East came back on old disks, and West died while it was re-seeding East. After a true `vouch disks`, East wrote a tenant under a lower epoch than West had.

**Cause.** The takeover allowed for the takeovers that the records lacked, but not for the moves.

**Fix.** Every takeover that rests on `vouch disks` raises all of the shard's tenants by a further 10,000 (`epochsOfOldRecords` in `shard/raise.go`). A move adds one. Nothing that is left can say how many there were, so this is a margin, like that of an epoch bump.
It cannot be a whole bump, which the other region must first agree to.

**Test.** `TestNoEpochFallsWhenAReseedOfOldDisksIsGivenUp`, in `internal/core`.

**Cost.** Those epochs jump. If the dead region returns after all, and takes over in turn before the two have met, it writes below them until they do: both had been down, and its alarm says so.
The command has a new field, `old_records`, and applies as before without it.
