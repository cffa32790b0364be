# Counting a tenant's size

2027-01-05

**The problem.** One tenant could fill the disks for all. A quota needs each tenant's size, and a write changes the size by what it puts less what it
replaces. But writes were blind: [to save CPU](what-a-write-overwrote.md), a record that was only on disk was left unread unless a condition needed it.

**What a size is.** We count keys and documents as the client sent them. The compressed size is nearer to what the disk pays, and the index already has it.
But a client cannot predict it, and it changes with the shard's dictionary, so the same write could be accepted today and refused tomorrow.

## The options

| Design | Cost to a write | Why not |
|---|---|---|
| Scan a tenant's records when its size is asked for | None | A tenant of a million records would take a second to describe. Near its quota, every overwrite would need a scan |
| Keep an upper bound, and count again when it reaches the quota | None until then | The same scans near the limit, and the size that is shown is still not exact |
| Keep each document's size in the index, with a sum for each page | None | The memtable's keys must still be looked up, a write near the limit needs that too, and the storage engine would have to know what a document is |
| **Read what a write replaces, in the owner's region only** (kept) | One read on three replicas | |

Only the last was built. The others were reasoned through. The write's entry carries the change in records and bytes. So the other region's inbox stays blind, and an
undo subtracts the same numbers. Sizes are part of the tenant's row, so the digest compares them between the regions, and the history checker compares them with the
records that it lists at the end of every simulated run.

**What it costs.** `go test ./internal/core/shard -run XXX -bench CutAndDrain -benchtime 1x -v -share 0.1`, once each, side by side on a very busy machine. It has no network,
so it shows the store's share of a write alone. The figures are µs of CPU an event.

| | Steady | In a cut | In the drain | After it |
|---|---|---|---|---|
| Blind writes (7f2693b) | 119.5 | 206.6 | 54.7 | 123.8 |
| Reading (bd45077) | 124.6 | 209.8 | 55.1 | 126.2 |

That is 2 to 4% of the store's CPU. When the data does not fit in memory it is also a wait for the disk, which a worker now has in place of the loop.

**What it removed.** Blind writes needed four defences: a tenant's largest document, so that a commit which might overwrite too much was read after all; a bound on the bytes that a
checkpoint might have to read; reading ahead during a cut; and a way to read beneath the memtable. All four are gone.

## A quota is an entry of the owner's log

The directory could have held quotas, but each region has its own, and a write would then be judged by whichever version had reached its leader. In the log, a quota has a place in the
tenant's order, and it reaches the other region before any move does.

An entry can be stranded, so the answer waits until both regions have it. We first meant to refuse the change during a cut, as a move is refused. But a cut is when logs pile up,
and so when an operator most needs to stop a runaway tenant. The change is therefore made, and a takeover that undoes it counts it in `undone_quotas`.

The default quota is a setting of the nodes, and replicas must not judge a write by settings that may differ. So the leader puts its own default into each command that it proposes.

**Our mistakes,** all found by a review. A quota that was set during an election was answered before the other region had it. A full disk refused a change of quota. And we exempted replays,
since a stranded write had been accepted once; but a tenant can strand puts and deletes in turn, and replay only the puts.
