# A full disk, and a small budget

2027-01-04

> Partly superseded by [The store](the-store.md): our own store replaced Pebble, so the figures for its memory and compactions no longer apply. A damaged store is [no longer set aside](repair-never-destroys.md).

Two limits that had been stated and never tried.

## A completely full disk

A node refuses writes with a sixteenth of its disk left, but something else can take that in an instant. We filled a region's three disks, each a
tmpfs of 512 MiB, under load. We had expected a checkpoint to fail. It was the log that did, within a second, and then every start, with
`store: MANIFEST flush failed`. Once there was room the region came back by itself. So it was safe, but a node could not even start to say what was wrong.

| Option | |
|---|---|
| Live on after a failed write | What the disk holds is no longer known, and Pebble ends the process anyway if its manifest fails |
| A ballast file that the operator deletes, as CockroachDB has | The node is down until somebody wakes |
| Free a reserve when the disk is nearly full | Whatever is filling the disk takes that too |
| **Free it at every start** | By then the other program has met the full disk and has often stopped. The node takes the reserve again as soon as twice as much is free |

That alone would have made one full disk worse. The node used to die, and the other two went on. Now it would return, be given back its shards, and
refuse all their writes. So a node on its reserve has a [handicap](handing-over.md), and leads only if every other copy has too.

The reserve is no cure, since a follower goes on taking entries: one of 8 MiB lasted 13 s, at 400 calls a second with padded documents. It keeps reads and
`status` going for a while, and longest when all of a region is full and takes no writes. Three full ext4 disks, with reserves of 9 MiB, were still serving when we made room 24 s later.

The danger that we looked for was a full disk being taken for a damaged store, which is set aside and, on a full disk, deleted. It was not there; a
[planted bug](../findings/planted-bugs.md) now keeps it so. Nor does Pebble spin on a compaction that finds no room: it tried once in the second that we watched.

Not done: a node that is only *nearly* full still leads, and refuses writes that the other two have room for. That protects their disks too, which are usually as full.

## The least budget

An audit's node with `--memory 128MiB` peaked at 260 MiB resident. We ran `test/audit/run witness` at 600 calls a second, with a mean of 8 KB of padding, 48 shards and
two threads a node, and took heap profiles at the peaks. There was no leak. The budget had been divided as if nothing had a fixed size:

| At 128 MiB | MiB |
|---|---|
| The program's own pages, which nothing counted | 32 |
| The cache of records, with its index | 46 |
| Pebble's blocks, at most | 28 |
| The rest of the live heap, at rest | about 15 |
| The same at its peak: messages received, and pages being answered | 79 |

Go's limit was 88 MiB with up to 125 live, so the collector also ran without pause. Such bursts could be bounded by the budget, but only by making every window and page
depend on it, for the sake of nodes that nobody deploys. Instead the fixed part is now taken off first, and the least budget is 256 MiB. Budgets from 768 MiB up are divided as before.

| Budget | Peak resident of any node, MiB | Most CPU in the collector in one life, s |
|---|---|---|
| 128 MiB, before | 213 | 94 |
| 256 MiB | 230 | 4.6 |
| 512 MiB | 359 | 1.7 |

One run each, on a shared machine. A budget is still not a limit: a slow peer's queue may hold 32 MiB a lane, and clients' unread answers 512 MiB.
