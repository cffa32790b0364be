# What a node pays for the size of its cluster

2027-01-04

**The question.** Idle cost and connections must stay within 2 x from 24 to 200 machines, and should
be flat to 1,000.

## Real processes

```sh
go test ./test/members -run NONE -bench Idle -benchtime 1x -v -timeout 30m
```

Two regions on one 32-core machine, with 12 copies a node at every size. One run each, 20 s long, after
two idle minutes. The machine was heavily loaded with other work, so trust the counts more than the
CPU. Each cell is the median node, and then the highest, which is a directory's leader or one of its voters.

| Nodes in all | Connections | Socket writes/s | Directory messages/s | Lease messages/s | % of a core | Resident MiB |
|---|---|---|---|---|---|---|
| 6 | 10 / 11 | 60 / 81 | 2 / 4 | 2 / 4 | 2.1 / 2.6 | 43 / 44 |
| 24 | 12 / 32 | 48 / 122 | 2 / 22 | 2 / 22 | 1.8 / 3.0 | 40 / 42 |
| 102 | 10 / 59 | 47 / 273 | 2 / 100 | 2 / 100 | 1.8 / 5.2 | 40 / 46 |
| 300 | 10 / 159 | 46 / 438 | 1.4 / 215 | 1 / 150 | 1.5 / 6.5 | 40 / 63 |

An ordinary node is flat. Most of what it sends is the mirror's heartbeats (20 a second), pulses (13)
and probes of the link (8).

The first run was not flat: its median node had 19, 27, 43 and 57 connections. The whole machine
stalled during it, and by the second run `homeport local up` asked fewer nodes for their status, so we
cannot say how much of the difference is due to each of the things that it led us to mend:

- **Status connected every pair.** Any node that was asked put the question to all the others, and
  `homeport local up` asked every node: four that we looked at had each opened about 250 connections.
  Above 16 members, one
  of the directory's nodes now surveys for all, and a node asks the rest itself only if that one is silent.
- **Nodes looking for the directory called members at random** even while its voters were answering.
- **A leader that was starved blamed everybody.** When the whole machine stalled, the two leaders
  declared a node down 321 times. A leader now discounts the time for which it did not run.
- **The leader renewed every node's lease twice a second.** Above 128 members it is now once, which
  leaves a node half a second less of its five.

## The directory alone, simulated, to 1,000 nodes a region

```sh
go test ./internal/core/region/directory -run NONE -bench Growth -benchtime 1x
```

| Nodes | Shards | A node sends, /s | The leader, /s | A death is in every atlas | The leader's own death | Bytes a node for that |
|---|---|---|---|---|---|---|
| 6 | 48 | 2 | 17 | 1.6 s | 2.3 s | 690 |
| 24 | 192 | 2 | 53 | 1.6 s | 2.4 s | 743 |
| 100 | 800 | 2 | 205 | 1.2 s | 2.3 s | 1,385 |
| 300 | 2,400 | 0.7 | 211 | 1.9 s | 1.9 s | 733 |
| 1,000 | 4,096 | 0.2 | 204 | 2.0 s | 1.8 s | 888 |

The heartbeat slows as the region grows, so that the leader hears 200 a second. Deaths are still
noticed in time because the dead node's cell reports them. At first the leader's own death took 15.9 s
to show at 1,000 nodes: its successor ignored such reports about a node that it had never heard from.

The whole chart is 186 kB at that size. Every node keeps its last 32 changes, so a new leader goes on
from the edition that the others have, and sends each under 1 kB instead of 186 MB in all.

## What 1,000 nodes a region would need

Worked out, not run on real processes. The leader would hold 1,000 connections, and send and receive
1,200 messages a second each, of which 1,000 are leases: 18% of a core at 75 µs a packet. From the
table, its memory would be about 150 MiB more than another node's. A change costs its loop about 6 ms
(measured in the simulator) and a message to every node, at most twice a second unless an operator
orders it. It still leads shards, and at that size it should be relieved of them; that is not built.
A new region of that size takes 17 s to form, mostly waiting for nodes that it may not know of.
