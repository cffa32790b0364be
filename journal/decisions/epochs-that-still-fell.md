# Epochs that still fell

2027-01-04

**The problem.** We had begun to [raise epochs when a takeover may have been forgotten](what-no-design-can-do.md), and the simulator had stopped excusing P2 after
a region loses its disks. Then 8 of 16,000 seeds broke P2, and so did 6 of 2,800 with disasters alone. Sweeps with other settings added more. None showed two writers at once
on true words. We sorted them by reading their logs.

| What happened | Seeds | Whose fault |
|---|---|---|
| A region used a doubt that the other had never recorded | 4008931; with disasters alone 1103, 1324, 2534 | The system's |
| A takeover raised a tenant a second time for one doubt | 8100796; with disasters alone 1659 | The system's |
| A false `vouch` gave a region its lease, so no doubt was counted even when the regions met | 4007727, 4013673 | The system's |
| Two true rivals tied | 4004302 | Nobody's: [no design orders them](what-no-design-can-do.md#what-stands) |
| A repeat was answered truly, by a takeover that was later lost | 4004598; with disasters alone 1958 | The checker's |
| A takeover on a false word was lost, and the checker dated its write by the first attempt, before the word | 4001859, 4004476, 4015130 | The checker's |
| Old disks made an earlier term ripe again, which overwrote the count of doubts that an invariant compared with | With disasters alone 2264 | The simulator's |

Most seeds take other paths on later commits, so their passing there proves little; five that still failed just before the change are kept. Each bug of the system's has a story in `test/stories/olddisks/forgotten_test.go`
that failed first. The corrections to the checker and the simulator were applied to the old commits too, where the runs that they concern then passed.

## A doubt that only one region knows

West restarts, counts a doubt and takes over before East has heard of it. If West then loses its disks, it counts the same doubt again, and lands below its own takeover.

| Option | Why not, or why |
|---|---|
| A larger margin | What is forgotten includes a raise, so the margin would have to exceed itself |
| The region that confirms counts the doubt | Then the restarted region is the one that may not have heard |
| Epochs from the wall clock | No promise may rest on one |
| **Propose the doubt, and wait until the other region has reserved it** | Chosen. It costs a round trip and two commits, only in a restart that raises epochs anyway |

A takeover then included every reserved doubt, since the other region may be using it; [that was too much](#a-vouch-in-the-middle-of-the-agreement). `model/epoch_bumps.pml` had allowed a takeover only before the first restart, which is why it had
not found this. It now allows one after, and fails without the wait.

## A raise that was made twice

A takeover added 6 for each doubt that the other region's log had not yet shown, even to its own tenants, which it had raised already. We had thought that too much was harmless.
It is not: the other region cannot know of the excess, and its own takeover lands below. East wrote under epoch 17, and West then under 16.

We could have corrected that sum. Instead a raise adds 1,000,000, so an epoch shows how many raises it has had, and raising it again changes nothing. Raises then commute with moves and takeovers,
and no margin needs an argument. The price is long epochs after a power loss in both regions, and two more numbers in a tenant's row.

Our first draft counted the millions from zero. A tenant restored from a backup may begin at any epoch, and would not have been raised, so they count from its first epoch.

One guess was wrong. We took seed 1103 for a takeover that had missed so many terms that it passed the margin of 6. A story with that shape passed on the old code, since the other region
makes up for the same terms. The seed had a doubt that East never heard of.

## A vouch in the middle of the agreement

We found this one by reasoning. No seed has, and the simulator calls every such vouch false. West proposes a doubt, the link is cut before East hears of it, and West is truly vouched for.
Its takeover included that doubt. If the takeover was then lost, the next doubt was the same one. With a vouch added, `model/epoch_bumps.pml` broke in 14 steps, and in a story East wrote under
epoch 1,000,001 after West had under 1,000,006.

We had that story cut the link at each message of the agreement, and a second one follow it with two true rivals. That showed a hole which we had not known of, and which needs no lost disks:
West wrote under 1,000,004, and East, the later rival, under 5. The simulator would not have excused that as a tie, since the vouch had made West present.

| Option | Why not, or why |
|---|---|
| Leave room: propose two higher | Then the proposal in flight is two higher too. Whatever West proposes from East's state, it proposes again from the same state |
| The other region allots the count first | The same gap, with the regions exchanged |
| A takeover leaves out a proposal that is unanswered | It closes the first hole at no cost. But East may have recorded the proposal and taken over with it, and then West, the later rival, lands below |
| Refuse a vouch during the agreement | The link may never come back, and that is when a vouch is needed |
| **Agree in four steps, and let each use wait one step longer than the next** | Chosen. It costs one more round trip and two more commits, only in a restart that raises epochs anyway |

No exchange of messages leaves both regions sure of the same count, so one can always be a step ahead. But they need not be equal. There are four uses of a count, and each must only not fall below
the one after it in the other region: the next proposal, an absent region's takeover, a present region's takeover, and a confirmed region's writes. So each gets a step. The middle two can differ because
the later of two true rivals is always absent. `model/agreement.pml` proves this for three restarts, and breaks if either kind of takeover is moved a step either way, or the wait is a step shorter.

## What is still open

- **A takeover on a false `confirm_down` that is then lost.** The other region never stopped, and has no cause for doubt. To raise at every unproved restart would cover it, but would refuse every client that names an epoch,
  in the healthy region too, at each power loss of the other.

## Afterwards

We swept again, with new seeds or new settings. No run showed a fault of the system's. Five showed gaps in how rivals are judged, and each is corrected:

| Faults | Seeds | Failed |
|---|---|---|
| As drawn | 2,000 | 0 |
| Disasters alone | 3,000 | 1: a true repeat by a rival that was then lost |
| Disasters, lost disks, freezes, moves and failbacks | 700 | 0 |
| Unwitnessed disasters alone | 800 | 0 |
| Those, other disasters and freezes, between two sites | 4,200 | 4: two more such repeats; the later of a tie blamed for writing; rivals that the simulator had not declared |
| Disasters, false words, lost disks, freezes and moves, after those corrections | 1,200 | 0 |

## Two vouches

Seed 6126064, one of 30,132 on `0c46151`, has two sites. West takes over, writes under epoch 2, and comes back on older disks. Both regions restart during a cut, and each is vouched for.
When they meet, tenants are still written under epoch 1.

From the seed's log and a reading of `needsDoubt`, the cause is that only a region that is still waiting proposes a doubt. One vouch is covered, since the other region then waits and proposes it. After two, nobody waits.
A likely mend is for the charter to record that it was vouched for on disks that were not proved current, and to agree a doubt at the next meeting. That changes the protocol, so it belongs in `model/epoch_bumps.pml` first. It was [built the next day](../findings/a-late-ask-and-two-vouches.md).
