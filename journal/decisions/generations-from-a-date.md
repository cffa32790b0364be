# Generations from a date

2027-01-08

**The problem.** Disks that were older than an epoch bump went on below it ([bug 33](../bugs/33-a-failover-asked-for-a-false-vouch.md)), and counts that were used twice could not order two quotas
([bug 153](../bugs/153-an-older-quota-outlived-a-returned-one.md)). Marked stories showed both. The rule is that a recovery sets the count, now called the generation, from the operator's date, in units of 5 s.
At 10¹³ a bump, the year 2027 would be 1.3 × 10²⁰. At 5 × 10⁷ it is 6.4 × 10¹⁴, and the end of 2049 is 7.9 × 10¹⁵, below 2⁵³.

The options below were weighed on paper, unless a test is named. Only the chosen ones were built.

## What release 0.1.0 stored

| Option | Why not, or why |
|---|---|
| Rewrite each row at the upgrade, with its epoch as its base | Six replicas stop at six places. One that lacks a raise would take a base 10¹³ too low, and a disk of 0.1.0 can return years later |
| A log entry that rebases a shard | A takeover can strand it, and the other region must still pass a raise in flight |
| A pair: old bumps, then generations | Pairs do not sort as their worth does, once disks with different old counts have recovered |
| **One scale: an old bump is worth 200,000 generations** | Chosen. A count below 200,000 is an old one, and keeps its arithmetic. The next raise goes to 200,000 × (count + 1), which passes all that the old release could have done |

So nothing is migrated, and a crash has nothing to interrupt. `TestCommandsOfTheFirstReleaseGiveTheEpochsThatTheyDid` has epochs that the old code computed.
The price: a new cluster cannot be told from an old one with no bumps, so its first raise is 10¹³ too. And an old bump stands for 11.6 days, so a cluster with more than 63 of them is ahead of January 2027. Its recoveries say so.

## Terms keep a date

The plan was to remove dated terms. But the term, not the epoch, decides which of two rivals wins. With no date both leave out 100, East wins the tie, and a later rival's week of writes goes to the ledger
(`TestTheLaterOfTwoRivalsThatHadBothBeenDownWins`, with its planted bug). What overflowed was their margin, 11,000 a second. So that went: the date is a high digit of the term, and is worth no epochs.

## Who may set a generation alone

Our first reading had every word set it. A true `vouch region` in a cut would then raise East alone. If East lost its disks, West would confirm it with its own count plus one, 6 × 10¹⁴ lower.
`model/dates.pml` breaks that way without its rule `agreed`. Only an order that says the other region is down may act alone, since that region then no longer remembers. The date of a vouch goes into the next agreed bump.
For the same reason a shard that takes over on `vouch disks`, under a directory that remembers, keeps its margin of 10,000 moves, and of 2,000 terms.

## Staying within a step

| Option | Why not, or why |
|---|---|
| Every raise resets an epoch to the start of its generation | A raise and a takeover no longer commute: a takeover that comes before its shard's raise would lose its margin |
| Store each row's generation, and bound what one generation adds | Our wrong guess. Old records lack what *all* the forgotten generations added |
| **Bound the sum over a shard's life** | Chosen. Margins stop at 2 × 10⁷, after which such a takeover waits for a new generation instead. A rise of 2.5 × 10⁷ by any means does the same, and the raise takes it off again |

## The pace

A date passes forgotten bumps only if they never ran ahead of the calendar. So a recovery takes the generation after its date's, and is held for 5 s; a takeover waited 5.25 s anyway.
A bump comes 5 s after the proposer's node first saw the last. With no pace, `TestEpochBumpsDoNotOutrunTheCalendar` fails.

**What safety cost.** A node that has just started knows nothing of the last bump's age. So from its second power loss on, a region waits at least 5 s, and 5 s more for each further bump that its shards need.
In the simulator, with three nodes a region, writes came back 2.7 s after the first restart, and 5.7 s after later ones. After a power loss in both regions they came back 5.3 s after the word.
A takeover with a date far ahead, once forgotten, is no longer passed by the next bump.
