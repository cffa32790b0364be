# Splitting a shard

## The problem

The count of shards was fixed when a cluster was founded. A shard lives in one cell, so a cluster could not use more cells than it had
shards, and a large tenant shared its leader, its logs and its stream with its neighbours for ever.

A split must keep every token, ETag, idempotency key and item of the ledger. Those name places in the parent's two logs. It must also
survive all that a shard survives: a takeover at any moment, a re-seed, and disks or whole regions that return from before it.

## The options

| Design | Why not |
|---|---|
| Divide inside one Raft group, then give each replica a second group over the same files | No copy is needed. But a key's prefix is in its label and its index page, and a group's log, lineage and watermark would all have to be born already proved. That is the code in which most wrong answers have been found |
| Move tenants one by one to an empty shard | Their records would get new places, so ETags and tokens would change. A move between two pairs of shards also needs both regions to agree on one moment, and a takeover can fall on either side of it |
| A split entry in both logs, undone if it is stranded | A deposed region may have separated its groups and written to both. To undo that is to merge two logs that have used the same offsets |
| **The child is a clone of its parent, and each region makes its own** | Chosen |

## The design

Think of the parent as two shards that have so far had the same logs, each ignoring the other's tenants. A region **divides** when it
lets the two go their own ways. It can do that at any moment, in any phase, and without the other region. The child begins with the
parent's logs, undos, terms and keys, so the two children are peer shards like any others. They rejoin, re-seed and detect forks by the
rules that were there before. Nothing about a split is in either log, so no takeover can strand it, and it is never undone.

Five rules are new:

1. **Peer shards speak only if they have been through the same splits.** One that finds its peer ahead divides first. Otherwise a divided
   parent would acknowledge writes that its region has dropped.
2. **The parent's own command is the commit.** Its leader copies while it serves, stops proposing, sends the rest, and divides only if nothing
   has changed. A leader that dies leaves nothing to undo.
3. **A child is granted only once this directory has heard its parent give it up,** and adopts only the copy that the parent names.
4. **A parent that has forgotten a division waits,** if the directory knows of it, and divides again.
5. **When a parent and a living child both have the tenants, the one that serves keeps them.** What only the other has goes to the ledger,
   as a returning replica's writes do.

`model/check splits` explores these in 2.1 million states, and each of its nine mutants breaks the promise.
