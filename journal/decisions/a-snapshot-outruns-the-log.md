# A snapshot outruns the log

2027-01-05

## The problem

A follower that has missed more than the Raft log keeps is sent a snapshot, and then needs the log after it. The leader kept three times its usual log while it sent one, and for 10 s more.
That is a constant, and the log that is written during a snapshot is not: it is the rate of writes times the snapshot's duration. On nodes of 512 MiB, with a million records in one shard, the snapshot
took 33 to 42 s. The log had moved on by then, so another began.

## The options

| Option | |
|---|---|
| A larger constant | It fails at a larger shard or a heavier load |
| Keep the log until the follower has it | The log is unbounded, and one stuck follower fills the leader's disk |
| Send the log beside the snapshot, for the follower to keep | The same bytes, on a disk that already holds the shard twice |
| Slow the writes when the log reaches its budget | It always converges, but one sick machine then slows every buyer of its cell. Not built |
| **Keep the log within a budget, and pace the snapshot by the log** | Chosen |

The last is how a concurrent garbage collector is paced. For each byte that the log grows by, the sender owes two bytes of snapshot, or more if that is needed to finish within half of the budget.
Chunks are sent one at a time, so a sender that owes sends larger ones. The budget is the size of the node's replicas, since a longer log is worth less than a new snapshot. It is cut to half of the disk's spare room,
and to a quarter of the store's memory for the log's index ([retain.go](../../internal/core/raft/replica/retain.go)).

What remains is a condition that no design escapes without slowing the writes: the follower must take bytes faster than clients write them. One that cannot stays behind, and [says so](ready-means-current.md).

Both halves are needed. In `TestOneSnapshotIsEnoughUnderLoad` a transfer has a round trip of 50 ms, under 500 writes a second for a minute:

| | Snapshots installed | Writes behind at the end |
|---|---|---|
| Before | 0 | 33,005 |
| The log is kept, and the snapshot is not paced | 0 | 33,005 |
| The snapshot is paced, and the log is not kept | 1 | 29,945 |
| Both | 1 | under 100 |

The log is also kept for a follower that has been down for less than a minute. We added that only so that a moment's silence would not release it. It turned out to matter most, since a node that merely restarts now needs no snapshot at all.

A lost reply to the last chunk used to cost a whole second snapshot. The leader now probes the follower's log first.

## What buyers got

Both regions and the generator shared four cores of a busy machine, so the latencies are noisy: steady write p99 was 16 to 82 ms from run to run. The load is that of `benchmarks/workloads/node-returns.json`. One node was away for 15 s.
A minute later the other two were stopped for 10 s each, in turn, each as soon as the last one's `/readyz` said 200. One run each.

| The node was paused | Before (`7ec03c9`) | After |
|---|---|---|
| `/readyz` on its return | 200 at once, 41 s before its snapshot arrived | 503 for 2 s, and no snapshot |
| Operations missed in the minute of the restarts | 4.6% | none |
| Write p99 in that minute; the longest write | 1,352 ms; 5.2 s | 68 ms; 0.25 s |

| The node's disk was emptied | Before | After |
|---|---|---|
| Snapshots of the shard that it needed | 2 | 1 |
| `/readyz` said 200 | after 33 s, with the second snapshot still to come | after 26 s |
| Write p99 in the minute of its return | 42 ms | 131 ms |
| Operations missed in the minute of the restarts | 1.9% | none |
| Write p99 in that minute; the longest write | 631 ms; 5.0 s | 47 ms; 0.13 s |

The 131 ms come from the ten seconds in which the follower applied its backlog, on the same four cores as its leader. Before, it never got that far.

A second run after the change, on a busier machine, was ready after 34 s with one snapshot, and missed nothing. Write p99 was 42 ms at first, 52 in the minute of the return, and 101 in that of the restarts.
With 48 shards, each needed exactly one snapshot, though leadership moved meanwhile. That run took 90 s and missed up to 1.8% of its operations, but the machine was overloaded threefold by other work, so we draw nothing from its times.

`SHARDS=1 MEMORY=512MiB scripts/pinned 0-3 benchmarks/workloads/node-returns.json` plays the story of the pause, with restarts at fixed times.

Our first attempt to reproduce the fault failed: with documents of 400 bytes the log covered 15 s, and after 30 s one snapshot happened to be enough.

## A shard that takes over half the disk

A snapshot is written beside the replica that it replaces. If both did not fit, the receiver filled its disk, and began again.

| Option | |
|---|---|
| Erase the old replica first | It may hold the only intact copy of a record, if the sender's is damaged and nobody has read it yet |
| Replace it range by range, in place | A crash leaves a mixture that is no replica, and the store would need a second way to install. Not built |
| **Rehearse, and then erase** | Chosen |

The receiver takes the whole snapshot once and keeps none of it. That proves that the sender can read every record. If all the other voters are then current, it erases its old replica and takes the snapshot again
([snapshot_room.go](../../internal/core/raft/replica/snapshot_room.go)). It costs a second transfer, and only on such a disk. A snapshot that would not fit even so is refused, with a warning, and no longer fills the disk.

## Deletes on a full disk

A full disk refused every write, deletes included. A commit that only deletes now passes. Three more things stood between a delete and free room, all found by reading:

- A quiet shard's checkpoint could wait for a minute. On a full disk it waits for 2 s.
- The store tolerated garbage of a sixteenth of the live data however full the disk was, and 8 MiB more for each shard. That is about all the room that a full disk has left. The tolerance now falls with the free room, to 1/128.
- A compaction could move only an eighth of the free room, which on a small disk is less than one segment.

We blamed the third for a failing test on real processes, wrongly: that test had not filled its disk. `TestAFewDeletesFreeRoomOnAFullDisk` shows the second and the third:
with either, deleting 4% of a shard frees nothing.

**Letting every delete through was not safe.** The test on real processes passed at first, and then, on a busy machine, its deletes stopped a node. A delete takes room before it frees any, since its undo holds the
record until the other region has the delete. Here 23 MiB of records were deleted within half a second, with 16 MiB of room. Deletes on a full disk now wait their turn, at a pace that would use the remaining
room in 8 s ([fulldisk.go](../../internal/core/frontdoor/router/fulldisk.go)). With 512 MiB left that is 64 MiB of records a second. One that cannot start in its time is `overloaded`, like any write that finds no turn.

During a cut a delete frees nothing, since the undo stays. It is still accepted, and its log entry takes a little of the disk's last sixteenth. The pace slows that but does not end it, so millions of deletes in one cut could still fill the disk.
