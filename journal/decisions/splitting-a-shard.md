# Splitting a shard

**The product cannot split a shard.** The code is in the history alone, as the commits `21c2cadf..b09ca1fd`, which this entry calls the branch. An earlier state of it is `69f77db3..37cc2b8b`.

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

**It is not ready. The bar is 5,000 fresh seeds with every fault on, and no sweep has been clean.** No traced failure is a wrong record
or a lost write that a split caused. Most need no split. One fault of splitting is open, and some failures are untraced.

Built: `shard split`, `tenant isolate`, splitting as a cluster grows, REST, gRPC, the Go client, and a guide.
The feed's cursors, purges and moves follow a split. Begin reading at `internal/core/shard/split.go`. The stories are in
`test/stories/splits`, and any seed with a 7 in the place of ten millions splits shards.

| Measured once, on a crowded machine | Result |
|---|---|
| A story, with writes that need both regions | The longest request took 299 ms of simulated time |
| `SCALE=0.02 benchmarks/split/run` | Longest: a write 82 ms, a far write 153 ms, a read 303 ms. The split took 3.0 s, and no request failed |
| 150,000 records, 188 writes and 900 reads a second. `local add` in both regions made one shard four, and two orders made them six | No wrong answer, lost write or miss. Longest: a write 167 ms, a read 395 ms |
| `test/faults`: a node dies in one split, and a region in the next | The history of 3,774 calls keeps every promise |

The stories, the core's tests, `test/contract` and `test/upgrade` pass, and the 14 mutants of splits have each been caught. Of the kept seeds,
1061003835 and 1022007935 failed, as they did without splitting. The goal of 1 s has not been measured at full size.

### The sweeps

Any change to the core changes what a seed does, so a seed that passes on a later commit proves nothing. "Copies" are seeds from
3,070,000,000. The others have damage, stories, or deletions and the feed.

| Commit | Copies | Failed | Others | Failed |
|---|---|---|---|---|
| Three early ones | 4,000 | 9 | 1,000 | 15 |
| b0a90931 | 2,500 | 7 | 575 | 0 |
| 8603a643, fd3bacfc and 84838cd1 | 5,160 | 3 | 1,190 | 3 |
| ce5b48d6 | 5,000 | 6 | 740 | 4 |
| 2dccee3f, stopped early | 4,110 | 6 | | |

The early sweeps found three faults of splitting, in lag, loss windows and erased entries; aa23ff2e has that list. The later ones found
these, which are also fixed:

| Seeds | Fault | Rule |
|---|---|---|
| 3071000338 | The regions divided at different points in filing a takeover's writes. A re-seed of one half then left their counts different | No shard divides by choice until its ledger is complete |
| 3070011514, 1070000060, 2071000093, 3074001602 | A voter of a new child died before its first election, so the split waited for ever, while the parent served | The child is founded again, on two nodes that are up |
| 3071001639 | A child was founded twice, with different voters, and Raft took the two first entries for one | A pair founds in a later term |

**Founding a group in the midst of faults was the weak point,** since until now that happened only at `init`. The guess had been the
division itself. One window may be left: a region that restarts without a node in the milliseconds after a child's first election.

Faults of the checkers:

| Seed | Cause |
|---|---|
| 3070010155 | The repeat of a `both` write was dated by its own call |
| 3070010209 | An operator's choice at a fork was not taken to give up the other side |
| 3070011935 | A voter had to leave, though the node that was to replace it was destroyed |
| 1071000076 | A child that was not yet born counted as awaiting confirmation |

Failures that need no split. The reason for saying so is given where the seed was not followed to a fix.

| Seed | Failure | Why it is not of splitting |
|---|---|---|
| 3070010300, 3070012203, 3071000536, 3070010313 | Rival replicas that never rejoined or diverged, and a wrong surrender | Fixed without it, as bugs 450, 392 and 372 among others |
| 3074001252, 74000193 | An item of unknown outcome, and a wait for a word, under `vouch-after` | The checker lacked both cases |
| 3074001978 | A loss of disks is not listed | The re-seed comes before the first division |
| 3074002491 | Epochs fall after rival takeovers and lost disks | They do in a shard that never split |
| 3074003485 | Epochs fall on copies of a region | Those copies had not divided |
| 3074003622 | The faults never end | No split is ordered |
| 153674000054 | A token is called stranded, and its write survives | Its shard never splits |
| 153674000050, 2074000090 | A directory elects nobody, and a takeover never comes | A guess: both are waits of the directory |

### What is left

These fail on 2dccee3f:

| Seed | Failure | State |
|---|---|---|
| 3075002784 | A split never ends, while its parent serves | **Of splitting.** Copies of machines founded the child on two pairs that share a node, and neither can elect a leader |
| 3075001409 | A deposed region holds a lease | Untraced. Its splits had ended 14 s before the fault |
| 3075002058 | P4: a write that was refused is applied | Untraced. The refusal is 15 s before any split |
| 3075001709 | P3: a token is called stranded, and its write survives | Untraced. Its shard never splits |
| 3075001237 | P5: the regions list different losses | Untraced. No split is ordered |
| 3075004028 | P1: a `both` write ends in the ledger | Its shard never splits, and an operator kept the other side of its fork. Probably the checker |

1. Form a child in a way that needs no pairs. Three patches to that have each left a hole. A child that is not yet born has nothing of
   value, so the directory could give up its group and name a fresh one.
2. A clean sweep. That takes a core which passes 5,000 such seeds without splits; about one in 1,000 seems to fail.
3. `benchmarks/split/run` at full size.
4. A second reader for the changes to `test/history` and `test/simulation`.

### What it costs

A child is sent both whole logs and every idempotency key, and both halves then rewrite their files. A paged list that a split cuts
across must begin again. Shards are never merged. An operator who orders a different split after a recovery, and then brings the former
disks back, gets an alarm and two shards that exchange nothing.
