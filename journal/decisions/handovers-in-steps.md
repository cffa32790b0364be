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

## What makes it safe

- An epoch is used or shown only once an entry lists it. So a tenant that nobody writes shows its former owner for some seconds.
- A takeover that meets an unfinished one, or an unfinished bump, first gives each tenant what that would have. `TestStepsGiveTheSameEpochsAsOneEntry` compares seven such stories with the single entry.
- The other region cannot know which epochs were undone here, so the tenants that must pass one are in the first entry.
- A command that is not known to need only one tenant first finishes all the steps. The survivor takes none of the other region's log until then.

## What still grows with the tenants

- A replay, a rescue or a salvage that arrives during the steps stops its shard for those that are left.
- A takeover reads the list of tenants whose handovers were ever undone in that shard.
- After a rejoin, one tick scans the watches to end them. It now deletes them by ranges, where it deleted each.
