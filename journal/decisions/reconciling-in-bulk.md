# Reconciling in bulk, and reading many records at once

**The problem.** `homeport stranded replay --all` listed the ledger, and then sent one request for each item. With 10.6
million items it was still listing after a minute. Nor could anyone ask how many of them would replay. The target is
25,000 replays a second at full size, or 6,250 in each of four cells, with live writes within twice their usual p99.

**The roofline.** A replay is a write, and then an item that is stored again. On a crowded machine a replica applies a
write in 35 µs and a replay in 59 (`BenchmarkBacklog`). On an idle one, a node judges an item in about 35 µs, so one
thread that did nothing else would make 29,000 a second. While clients write, it gets only
[a share of each round](a-share-of-each-round.md).

## The decisions

**A step names only where to go on from.** Every replica finds the next open items, and judges each by the code that
replays one by its id. So there is one rule for what is clean, and `add`, `merge` and `if` needed nothing here. The
directory's leader keeps each shard's place in the operation's record, as it does for a move.

| Option | Why not |
|---|---|
| The client sends batches of ids | Every item crosses the network twice, and the work ends when a laptop closes |
| A shard's leader judges, and proposes the clean ones | A write may come between the judging and the entry, so they must be judged again |
| Each shard remembers the order, and goes on by itself | That is new state for takeovers, undos and re-seeds to get right, and it cannot follow a tenant that moves |

Those were weighed, and not built.

**A summary is a trial of the same steps.** It runs them over a snapshot, and holds their changes in memory. Whether an
item is clean depends on the replays before it: the second `add` to a stock is judged by what the first left. So counters
kept as items are filed would be wrong, and a second, cheaper judge would drift from the first. The price is that a
summary costs 51 µs an item, though on one replica and not on six.

**An item records which operation replayed it.** A new leader repeats the steps since the record was last saved, and
finds those items closed. By that mark it counts them, so `done` is exact.

**Of a commit with `resolves` and the writes that it names, only one side is ever made.** The commit may itself be
stranded, and the items are then open again. If someone replays one, the commit's item can only be discarded.

## What each change gained

`benchmarks/cell/run -records 300000 -tenants 10000 -seconds 8 -scale 0.25 -stranded 200000 -stranded-tenants 800 replay`
runs one cell a region under its quarter of the peak, and checks every record afterwards. Three runs each, in turn, on
an idle machine of 32 cores:

| A step is | Replays a second | Write p99 meanwhile, ms | Usually | Ratio |
|---|---|---|---|---|
| Always 64 items (`504725e1`) | 17,900; 19,100; 19,200 | 16.3; 13.4; 13.0 | 13.1; 6.3; 5.9 | 1.2; 2.1; 2.2 |
| **Cut to the room that admission has** | 17,800; 18,000; 18,800 | 11.3; 11.7; 11.2 | 7.0; 6.5; 6.4 | 1.6; 1.8; 1.8 |

A step of fixed size overshoots the share, and a write waits behind all of it. The second design is kept, for about 3%
of the rate. No request was missed in either. A summary of the 200,000 took 7 s.

A step also remembers what it has asked the store (`memo.go`). With that alone switched off, a replay takes 69 µs and
not 59, and a summary 65 and not 51.

**Not measured:** four cells at once, and machines of two cores. The leader used just two cores here, so it will be
slower on those. One tenant's items go through one shard, a step at a time: 3,600 a second, on a crowded machine that
made 6,000 for many tenants. There, with six nodes on six shared cores, the p99 rose two to three times.

## Wrong guesses

- The first steps ended at a count of the bytes that they had read. That depends on each replica's cache, and on whether
  it has undone a tail, so replicas could stop at different items. A step now ends by what is in the items and the rows.
- The cost was expected to be the writing. Two fifths of it were tiny scans of a batch that was not yet sorted.

## Many keys, ranges and reverse lists

A read of many keys is one request on one snapshot, with one wait for its token. A reverse list walks the store backwards.
Server CPU for one request, in µs, from `benchmarks/interfaces` on a crowded machine, where runs differ by a fifth:

| | HTTP | gRPC | Go client |
|---|---|---|---|
| A list of 20 | 244 | 268 | 116 |
| The same in reverse | 261 | 197 | 110 |
| 20 keys | 353 | 312 | 169 |
| A list of 1,000 | 6,035 | 4,803 | 5,110 |
| The same in reverse | 5,147 | 5,451 | 3,894 |
| 1,000 keys | 7,329 | 5,137 | 5,924 |
