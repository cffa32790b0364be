# One judgement of a node's health

2027-01-10

**The problem.** A node that was alive and of no use was judged in four places, and each knew one cause. `sync.go` and `busy.go` knew a hang, `slow.go` a slow disk under a leader,
and `behind.go` a replica that was 3 s old. None told placement or the status. So a follower's slow disk slowed every read with a token ([1314](../bugs/1314-one-slow-disk-slowed-reads.md)),
a node that nobody could dial stopped repairs ([1313](../bugs/1313-an-undialable-node-held-up-repairs.md)), and a leader that was starved of processor time led for ever.

## The choice

[Package `health`](../../internal/core/health/doc.go) times four waits: the loop's ticks, round trips, syncs, and commits that are not yet applied. Heartbeats carry the figures. Each node
compares its own with its peers', and declares one verdict. The rules for hangs and slow leaders moved there with their thresholds.

| Option | Verdict |
|---|---|
| Clients time reads with a token too | Not built. Those also wait for the other region, each client would learn alone, and nobody would name the node |
| Peers score a node | Not built. [Two nodes can each find the other better](who-leads.md) |
| A probe that writes and syncs | Not built. It adds syncs to a slow disk, and sees no backlog. The price is that an idle cell does not notice a slow disk |
| Ask the kernel about pressure and throttling | It covers only the causes that we thought of, and the simulator has no kernel. Built later, for [one cause](#a-crowded-host) |
| **A node times its own work, and compares** | Chosen |

A round trip has two ends, so a node takes the best of its paths. Only a fault of its own makes all of them slow.

There are two grades because the remedies differ in cost. A handover is cheap, and pays when syncs take 2 ms beside 0.5. Moving reads loads the other nodes, and an alarm wakes someone,
so those need four times the wait of every peer, and 10 ms always or 40 ms at times.

## Sick, or only busy?

We overloaded six nodes and their generator on three shared cores, for about a minute a run.

| Rules | Runs | Found sick | Cells that changed leader for slowness |
|---|---|---|---|
| Four times every peer's wait. A leader is only slow at first. A node that gets half a core is judged by its shortest waits | 3 | 3 times | Five of six |
| The same, but lag does not count after checkpoints have been behind, and must be four times a peer's longest wait of any kind | 1, with a p99 of 5 s | Never | None |

**Our wrong guess** was that replicas which apply the same entries lag alike. In an import, whichever node first fills its memory waits for checkpoints, and lags by 300 to 900 ms while its peers lag by none.
The second run still had many single periods that looked bad. So a shortest wait must now also exceed the peers' longest, and a third of a core counts as busy. We did not measure those two apart.

The price is that a node which gets over a third of a core, and needs more, is taken for overloaded. No figure of its own tells the two apart.

**A third of a core was not enough of a test.** We ran the whole cluster on two cores, and looked in its logs for any verdict of sickness.

| Load | Rules | Runs | Found sick |
|---|---|---|---|
| Many times what it can serve, for over five minutes, with all processes stopped for up to 2 s in every 10 | As above | 2 | Never |
| One node at a time is flooded over HTTP, beside 14 processes that spin | As above | 1 | 3 times, for its round trips |
| The same, beside 14 or 24 | A node that uses 1.5 times the processor time of some peer is busy too | 2 | Never |

The flooded leader still hands its groups over, which helps it. Only sickness goes by the new rule, or a throttled leader would never be slow.

## What it gains

Twelve callers write through a gateway and read with the token. One node is sick from second 0. These are single runs on a crowded machine.

| p99 of reads, and of writes, in ms | Usual | af4c072f, seconds 10 to 20 | Now, seconds 10 to 20 |
|---|---|---|---|
| A follower runs for 10 ms in every 100 | 9, 33 | 94, 56 | 9, 30 |
| The leader does | 10, 42 | 97, 200 | 10, 47 |

With a follower's disk at 10 writes a second, the p99 of reads was 600 ms. After half a minute it is now 10 ms, as usual. Starved memory and links were tried only in simulation.
A follower's claim to lead used to be timed in ticks, which a starved leader has few of. It now goes by the clock.

## A crowded host

[On shared two-core machines](../findings/where-the-time-goes.md) a quarter of the hosts withheld 30 to 55% of a machine's time. A leader there took 250 ms over a write, and its busiest tenant waited for seconds,
while its followers were half idle. It was seldom slow by the rules above, since its quickest sync was as quick as ever, and those rules ignore the longer waits on purpose.

So we did ask the kernel after all. A node is slow while its host withholds a fifth of its time, and 2.5 times what a peer's does. Load cannot fake that, and a follower can measure it, so it needs no rest of minutes.
A host that caps each guest would withhold most from whichever leads. The rule for slowness that came with the groups covers that.

| At the peak, in single runs that differ in other changes too | Withheld from leaders; followers | Steady write p99, ms | In the drain | In the return |
|---|---|--:|--:|--:|
| Without (`f96d6364`) | 15; 16% | 266 | 1,581 | 3,703 |
| With (`c3154e98`) | 7; 19% | 80 | 91 | 121 |
| And the verdict stands until half of the evidence has gone (`38537cda`) | 7; 12% | 110 | 83 | 171 |

Only the first column is this rule's alone. **Leadership now moves often:** about 50 times in ten minutes over eight cells, and 42 with the last change. Half of the moves are returns to the placement's first node, which gain nothing.
Dropping those would need another way to gather a cell's shards on one leader.

## Dialling, and moves

A node that nobody can dial cannot find that out, since its own connections serve both ways.

| Option | Verdict |
|---|---|
| The node opens every lane itself | Not built. It hides the fault, and the other region still cannot call |
| Infer it from failed snapshots | Not enough. Only another move could show that it has been mended |
| **The controller knocks, on a lane of its own** | Chosen. It costs a handshake for each node every five minutes |

A move can stall for other reasons too, so it is given up after 20 s with no progress. We first took any chunk that its sender sent to anybody for progress, since moves wait their turn.
In the story that kept six shards at two replicas for over 45 s, and the failing offers took both of the sender's turns. A sender now says to whom its snapshots fail, and gives such a node one turn.

## Left as it was

- The Go client still times plain gets, since only it sees its own path to a node.
- Faults of the link between the regions, and full disks, remain handicaps of their own. They belong to a pair of shards and to a measurement, and need no comparison.
- A read that crosses to the other region may still be sent to a sick follower there.
