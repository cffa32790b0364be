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

## Where it stands

**It is built, and is not ready for main.** The bar is 5,000 fresh seeds with every fault on, and neither sweep below was clean.

Built: `shard split`, `tenant isolate`, splitting as a cluster grows, REST, gRPC, the Go client, and [the guide](../../docs/splitting.md).
The feed's cursors, purges and moves follow a split. Begin reading at `internal/core/shard/split.go`. The stories are in
`test/stories/splits`, and any seed with a 7 in the place of ten millions splits shards.

| Measured | Longest request |
|---|---|
| A story, with writes that need both regions | 299 ms of simulated time |
| One run of `SCALE=0.02 benchmarks/split/run`, on a crowded machine | A write 82 ms, a far write 153 ms, a read 303 ms. The split took 3.0 s, and no request failed |

The goal of 1 s has not been measured at full size.

### The sweeps

Seeds from 3,070,000,000 have every fault. Those from 153,570,000,000 also have deletions, the feed, stock and bulk loads.
Any change to the core changes what a seed does, so a seed that passes on a later commit proves nothing.

The second sweep, on b0a90931 (the branch `split-swept`), was stopped early. Of 2,500 seeds of the first kind 7 failed, and of 575 of
the second none. **None of these has been traced to its cause.** The last column is a guess.

| Seed | Failure | Note |
|---|---|---|
| 3070010155 | P1: a write acknowledged in both regions ends in the ledger | East lost its disks, and took over on a false word. The answer took 3 ms, so it may be a repeat that the checker misdates |
| 3070010209 | P1: East showed West's writes, which did not survive | Two histories of West each divided, and an operator chose at the fork. Look at this first |
| 3070010313 | A status understates lag | |
| 3070010300 | A node is never ready | |
| 3070011514 | The cluster never rests | East waits for a missing voter, with a split unfinished. That would break the promise of no operator |
| 3070012203 | The cluster never rests | |
| 3070011935 | A node keeps a replica that has moved away | The same complaint as 3070002955 below |

The first sweep ran 4,000 and 1,000 seeds while the code changed, and 24 failed. A is 69837412, B the tree soon after fd43f71b, and C
a1da30a0. No branch keeps those: A was on main's e0e67321, and B and C on 39fb5e4f. `…` stands for 15357000.

| Seeds | Failure | State |
|---|---|---|
| A: …1088, 3070002037, 3070002318 | A node whose map lacked a split understated lag | Fixed |
| B: 3070002433, 3070002800, 3070002908 | A child's loss window named its parent's log | Fixed |
| A: …1300. B: …1545 | A foreign entry was marked erased in one region only | Fixed |
| A: …1041, …1093, …1241. B or C: …1456, …1469, …1620, …1704 | A consumer of the feed ends with another tenant than the store | The first two lost it whole with the disks, and …1041 has no split. Main's checker now excuses that |
| B: …1362 | A token is called stranded, and its write survived | Open. The run has no split |
| B: …1536 | A tenant has its namesake's records | Open. The run has no split |
| C: …1683. B: …1548 | A deleted tenant's document stays in the ledger | Open. In the first, the tenant's shard never split |
| C: …1783, …1949 | A tenant is shown after its deletion is done | Open. In the first, that is before any split |
| C: 3070004527 | P2: an answer under an epoch that had ended | Open. It is before any division |
| A: 3070001980 | A replica on an old disk never rejoins a group that has moved | Open. The group is a child |
| B: 3070002955 | A child moves to a node that has just been destroyed, and its old replica stays | Open. The replica is still a voter, so the check may be too strict |

### Two stories fail

`TestAMoveWhoseAnswerWasLostCountsAsRecorded` and `TestALatecomerThatIsStillAwaitedAddsNoDowntime`, in `test/stories/copies`, pass on
main and fail here. Neither splits a shard. Both pass if the mirror does not open its line to children, which draws one random number as a
node starts. So they seem to depend on luck, and the second may show a real fault: an epoch bump after a short restart. That draw also
shifts every kept seed.

### What is left

1. Trace the seven seeds and the two stories, and sweep again.
2. Run the whole suite. On this branch these have never run to their end: `test/contract` (so its test of splits has never passed), the
   kept seeds, the stories of `damage` and those after `moves` but for `splits`, and every other test on real processes, `test/upgrade`
   included. So it is not shown that a cluster which never splits behaves as before.
3. Plant three mutants again. Of the ten in `test/mutants/splits_test.go`, seven were caught. The stories of these were then made
   stricter: a parent that goes on serving, one that answers for its child's feed, and a child that counts as behind.
4. Run `benchmarks/split/run` at full size, and watch real processes split by themselves after `local add`.
5. Have someone else review the changes to the checkers (`test/history`, `test/simulation`), and record clients across a split on real
   processes. `test/history/recorder` does not yet pass on a split or a `shard_count`.

### What it costs

A child is sent both whole logs and every idempotency key, and both halves then rewrite their files. A paged list that a split cuts
across must begin again. Shards are never merged. An operator who orders a different split after a recovery, and then brings the former
disks back, gets an alarm and two shards that exchange nothing.
