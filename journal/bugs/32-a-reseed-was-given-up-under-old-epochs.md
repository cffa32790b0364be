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

**A bug that the fix caused.** If the dead region returned after all, and took over in turn before the two had met, it wrote below the margin: 10,002 and then 103. A takeover now adds 11,000 for every 50 terms that its records lack
(`epochsOfMissedTerms`), and a region that had been down leaves out 100. `TestALaterRivalPassesATakeoverOnVouchedDisks` shows it. The margin goes by terms so that old records which have forgotten such a takeover pass it too.

**That fix has a limit, which is still open.** A tenant's epoch itself says how many bumps it allows for, so margins that add up to 1,000,000 are taken for one. After 46 takeovers in a tenant's life, each on an operator's word by a region that had been down,
the next bump does not raise it. If that bump was for old disks, an epoch and `seq` are given out again. `TestTheMarginsOfManyTakeoversAreNotTakenForAnEpochBump` shows it, and is expected to fail.
The count of bumps would have to be kept beside each epoch, and go with every handover. The margin stays, since one such takeover was enough for the fall that it prevents.

**What is still open.** The later rival passes the margin only if it had been down, and the earlier had not. One that was only cut off from the other region and the witness leaves out one term, and writes below the margin until they meet: 10,002 and then 3.
`TestARivalThatWasOnlyCutOffPassesATakeoverOnVouchedDisks` shows it, and is expected to fail. If every term were worth the margin, the 100 that an absent region leaves out would be taken for an epoch bump. If only the first few were,
old records that had forgotten several takeovers would no longer pass them. The margin would have to be a number of terms that the directory leaves out, and that the witness can tell of.
