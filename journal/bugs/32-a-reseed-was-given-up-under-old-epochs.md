# 32. A re-seed was given up, and epochs were counted from the old records

**How it showed.** East came back on old disks, and West died while it was re-seeding East. After a true `vouch disks`, East wrote a tenant under a lower epoch than West had.

**Cause.** The takeover allowed for the takeovers that the records lacked, but not for the moves. The first mends each added a margin, and each margin was too small or too large for another:

- A later rival wrote below the margin of a takeover on `vouch disks`: 10,002 and then 3.
- The margins of 46 takeovers added up to 1,000,000, and were taken for an epoch bump. The next bump then raised nothing, and an epoch and `seq` were given out again.
- Of two rivals that had both been down, each left out 100 terms, so the later could have the lower epochs. That was listed as unavoidable.

**Fix.** Epochs now have one scale, on which each kind of event is worth more than all those below it together (`shard/raise.go`).

| Event | Adds |
|---|---|
| A move, or a takeover that has missed nothing | 1 or 2 |
| A takeover on `vouch disks`, for the moves that its records may lack | 10,000 |
| Each earlier term, if the takeover left any out or its records may be old, less what earlier takeovers have added for them | 11,000 |
| An epoch bump | 10¹³ |

So a takeover passes every takeover of a lower term, and a bump passes every term. A creation adds the same amounts, since old records may lack the tenant altogether.

At first a takeover counted only the terms that its records lacked. Old records then added 11,000 for each takeover that had in fact added 1, and a later rival that had those takeovers fell short: 32,002 and then 11,005.
Now the margins of a history add up to an amount that depends on its term alone (`marginToLevel`). `TestALaterRivalPassesATakeoverFromRecordsThatLackEarlierTakeovers` shows it.

It remains to give the later rival the higher term. One that was only cut off has it, by leaving out one. Two that had both been down see the same whichever came first, so only the orders can say.
An order now has a date, from the operator's clock or else from that of the node which receives it. A region that has been down takes that date, in seconds since 2025, as its term (`lease/skip.go`).
A date before 2025 or after 2049, as from a clock whose battery is flat, gives way to the calendar of the directory's leader (`TestAnImpossibleDateGivesWayToTheNodesCalendar`).
The date decides nothing else. If it is wrong the earlier rival may win, as before. Leases do not depend on it, and an epoch bump passes any date, since those after 2049 are not used.

**Tests.** In `internal/core`: `TestNoEpochFallsWhenAReseedOfOldDisksIsGivenUp`, `TestATenantThatOldDisksLackIsCreatedAgainAboveItsEpochs`, `TestALaterRivalPassesATakeoverOnVouchedDisks`,
`TestARivalThatWasOnlyCutOffPassesATakeoverOnVouchedDisks`, `TestTheMarginsOfManyTakeoversAreNotTakenForAnEpochBump`, `TestTheLaterOfTwoRivalsThatHadBothBeenDownWins` and `TestAnEpochBumpPassesATakeoverOfAnyDate`.
`model/dates.pml` has the rules. The simulator's checker no longer allows a lower epoch after a tie.

**Cost.** Numbers are larger. An epoch needs 64 bits after one bump, so `after_epoch` now has as many. After 900 bumps it passes 2⁵³, and a program that reads JSON numbers as doubles would round it.
A takeover by a region that had been down has a term in the tens of millions. If such a takeover is lost with its disks, and the same region then makes another with the other still dead, the second passes the first only if its date is later.
That needed no clock before, unless both were on vouched disks, when they shared an epoch. It cannot be had together with dated rivals. With right dates, a takeover on vouched disks is below a later rival's, and that is below a still later
one by the first region. Give the first and the last of those in the other order, under the same dates, and each region sees what it saw before. The alarm of a region that had been down names this case
(`TestARegionPassesItsOwnForgottenTakeoverOrSaysThatItMayNot`). And a date that is far ahead stays in the term: until the calendar has caught up, dates order no rivals.
A takeover and a creation have a field, `on_one_scale`, without which they add the margins that they first did. A takeover, a raise or a creation that a still older release left in a Raft log gives other epochs now.

**What we did not do.** Epochs that are simply the time would be plainer still. But a bump has no operator, so it would go by the nodes' calendars, and passing a forgotten takeover would rest on those. Today it rests on no clock.

**Found by** an independent review of `cd3f5b49`.
