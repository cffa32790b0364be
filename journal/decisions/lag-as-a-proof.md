# Lag as a proof

2027-01-04

**The problem.** [The audit](../findings/an-outside-audit.md) kept finding statuses that understated lag. A region started on empty disks in a cut
said under 1 s, after 14 to 17 s apart and holding nothing. A re-seed read zero twice, between readings of 592 s.

The cause was a default. A new leader began from *no lag*, and five corrections then pushed that back: the lag in the last tick, the calendar
time of the inbox's last entry, when the neighbours last saw the link, how long the copy had known no leader, and the twin's word on how long
it had had what the inbox lacked. Each was added for one finding. Each gave a *lower* bound, so wherever none applied the answer was zero.

**The choice.** Turn the default round. Lag is unknown until something proves otherwise, and there is one kind of proof, the *mark*:
this log had got no further than this entry at this instant. Lag is the age of the newest mark that the inbox has reached. All five
corrections are gone, and nothing about lag is on disk.

A mark stays true, so it can be passed about freely, and the newest wins:

- A heartbeat is a mark. It is dated by the least that the receiver's clock could read as it was sent.
- A shard's copies ask each other for their marks twice a second, and date an answer from the asking. So lag outlives leaders, and even
  the loss of each disk in turn.
- A sender keeps the same marks of its own outbox, and greets with the newest that was delivered. So a region that comes back after 100 s
  reads about that from the first greeting on.
- A mark names its entry by incarnation, and is tested against the inbox at every reading. A wiped shard therefore knows nothing.

## What to say when nothing is known

`lag_seconds` has to be a number, and people compare it with thresholds.

| Option | Why not |
|---|---|
| Zero, -1 or null, with a flag | Whoever ignores the flag reads "fresh" |
| The process's age | This was the bug |
| The calendar, since the last entry or since 1970 | A clock can be set to anything, and an empty disk has no last entry |
| The cluster's age, as its ticks count it | Ticks stop when the region does, and are lost with its disks |
| **A constant, 10⁹ s, and `lag_unknown`** | Chosen. It needs no clock and no disk, and no cluster is 31 years old |

The command line and the console say *unknown*. The metric is `+Inf`, which passes every threshold and leaves a gap in a graph.

## What it costs

- **Lag reads one crossing higher:** 35 ms on our link. It used to be dated by half the round trip, which is an estimate, and wrong
  on a link whose directions differ. It also reads 1% high, for the slowest clock that we allow. The benchmark's `lag_ms` is timed by a client, and is not affected.
- **A region that restarts in a cut says unknown,** even with sound disks and right clocks. It cannot know that they are.
- A question to two neighbours twice a second, and a quorum read of each shard three times a second. Two idle clusters of six nodes, side by side for
  three spells of 15 s, used 1.23, 1.27 and 1.25 s of CPU before, and 1.48, 1.49 and 1.41 s after: a quarter of a percent of a core for each node.
  It grows with the shards. With 1,024 of them, in one spell on a busy machine, an idle node went from 6% of a core to 10%.

## Wrong guesses

- *That a heartbeat is true if its date is.* A leader that wakes from a pause believes for a moment that it leads, and sends the log's old end under a new
  date. If the twin cannot hear its successor, a write five seconds old was missing behind a lag of 0.04 s. No audit had found that. Now a heartbeat is a mark only
  within 650 ms of a quorum read, since followers wait 750 ms before they elect another. A gap is left where they do not wait: a leader that hands over,
  and is cut off from both its peers in that instant. It is worth 650 ms at most, and only if the twin hears it and not its successor.
- *That every acknowledged write is owed.* The simulator now holds each status, with no tolerance, to when its region last heard from the other and to the oldest write
  that no copy has. Its only two complaints were about writes lost with their region's disks, which will never come. That is a loss, and tokens report it.

`test/stories/mirroring/lag_test.go` has each case. All but the last test there failed on the code before.

## A roll call in place of a lease

*2027-01-04.* A story showed the gap above: `TestALeaderThatIsCutOffAsItHandsOverBringsNoNews`. We first meant to end the 650 ms at a handover. But
listing the ways in which a follower votes before its 750 ms are up gave three more: it restarts, it installs a snapshot, or it gets a late pulse that says
that the leader does not hear it. Each needed a rule of its own, and the lease also tied lag to the time in which a dead leader is noticed.

So there is no lease. A mark is dated when its maker last *knew* that it led, which is true whatever has happened since. A quorum read of each shard
20 times a second would cost too much, so a node asks each peer one question for all its shards, 5 ms before each heartbeat (`replica/rollcall.go`).
Lag reads 5 ms higher for it, or 55 ms if the answer takes longer than that. The quorum reads of idle shards are gone; we did not measure what that saves.
