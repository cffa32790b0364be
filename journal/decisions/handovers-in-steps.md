# Takeovers, epoch bumps and failbacks go in steps

**The problem.** Each of them handed over all of a shard's tenants in one entry. That reads and writes a row, a history and a watch for each, about 10 µs, and the shard serves nothing meanwhile.
All shards do it at the same moment. With 400,000 tenants in a cell, the survivor's own tenants stood still too.

**The roofline.** A takeover cannot begin until the dead region has been silent for 3.9 s, and then needs the witness's vote and two commits: about 4.0 s. None of that depends on the tenants.

**The decision.** One small entry decides a takeover or a bump, and makes every tenant writable. Each tenant's own handover is still an entry of the log, but comes later:
just before the first command that needs it, or else in a step of 128, on spare capacity. A failback moves 1,024 tenants a step, and the others are written where they are meanwhile.
A shard whose tenants fit one step writes one entry, as before.

| Option | Why not |
|---|---|
| Never rewrite a row: derive each epoch from the shard's list of takeovers and bumps | The log's readers are promised each tenant's new epoch, and an undo and a stranded rival need them too. All would have to be worked out for a past moment. And the two regions meet a bump and a move that crosses it in opposite orders |
| Make the one entry cheaper | It would still grow with the tenants |
| Steps alone, with no claim on demand | The last tenant would wait for all the others |

Those were weighed, and not built.

## What it gained

`scripts/pinned CORES benchmarks/workloads/many-tenants-fail-over.json`: 400,000 tenants in 12 shards, 10,000 writes and 30,000 reads a second. Three builds ran side by side, on ten cores each of one AMD EPYC machine, three times.
They shared its disk, so the latencies are noisy. The first is the same code with a step that fits every tenant. No answer was wrong.

| | One entry | Steps, with a rest after each of a failback (`28e65e66`) | Steps, as they are |
|---|---|---|---|
| All tenants are writable, by the status | 6.1, 6.1, 6.1 s | 4.3, 4.4, 4.1 | 4.1, 4.1, 4.1 |
| Write p99, steady | 66, 14, 11 ms | 74, 16, 10 | 23, 13, 10 |
| In the worse half of the 10 s after East's death | 1,630, 1,360, 1,516 ms | 21, 25, 24 | 19, 24, 20 |
| In all 20 s | 1,212, 1,270, 1,270 ms | 18, 20, 67 | 16, 17, 63 |
| Failback of 200,000 tenants | 12.9, 13.1, 14.0 s | 7.9, 10.8, 14.6 | 4.8, 4.5, 8.5 |
| A tenant's pause in it, p50 | 315, 317, 381 ms | 135, 141, 140 | 152, 131, 248 |
| Write p99 in that phase | 59, 167, 387 ms | 34, 157, 389 | 45, 148, 346 |
| East serves again, from its return | 4.8, 4.2, 4.8 s | 14.8, 10.5, 12.1 | 14.7, 10.4, 11.3 |
| Its lag is normal | 15.4, 10.2, 12.2 s | 17.8, 11.1, 12.9 | 18.3, 11.4, 12.3 |

In the third run all three builds slowed down together, from the last 5 s of the outage on. The failback's p99 is high in all three, and why was not found.

**The cost** is in the last rows: a deposed shard counts as `rejoining` until it has the last claim, which lies some seconds of writes into the survivor's log.

**A wrong guess.** Steps alone made a failback take 177 s on a crowded machine. Admission still charged each step for all its shard's tenants, and rested a second after it. That rest, and not the work, was also most of the 13 s of one entry.

## What makes it safe

- An epoch is used or shown only once an entry lists it. So a tenant that nobody writes shows its former owner for some seconds.
- A takeover that meets an unfinished one, or an unfinished bump, first gives each tenant what that would have. `TestStepsGiveTheSameEpochsAsOneEntry` compares seven such stories with the single entry.
- The other region cannot know which epochs were undone here, so the tenants that must pass one are in the first entry.
- A command that is not known to need only one tenant first finishes all the steps. The survivor takes none of the other region's log until then.

## What still grows with the tenants

- A replay, a rescue or a salvage that arrives during the steps stops its shard for those that are left.
- A takeover reads the list of tenants whose handovers were ever undone in that shard.
- After a rejoin, one tick scans the watches to end them. It now deletes them by ranges, where it deleted each.
