# What a read costs

2027-01-04

> Partly superseded by [An index over segments](../decisions/an-index-over-segments.md): Pebble and the cache of records are gone.

**The problem.** Twelve of thirteen operations are reads. On a full-size node they took 2.9 s of every 10 s of CPU
samples, 23 µs each, and hardly any of it was arithmetic: Pebble's gets 1.2 s, unpacking 0.7, lists 0.5. Between two reads
the kernel and the other goroutines empty the processor's caches, so what counts is how many lines a read touches.

## Unpacking

A document is 210 symbols, and 38 of them missed the decoder's small tables, each a wrong guess of a branch and then a fetch.
Now every symbol is one step in one table, which also says how long its text is and which table comes next. We expected
to halve the time. With warm caches it gained nothing (1.5 µs either way), because each step waits for the one before; cold,
a first version went from 2.7-2.8 µs to 2.2-2.3. Two other arrangements of the loop were no better.

The larger waste was that **every shard had dictionaries of its own**: 24 in use on a node, or 96 on a small cluster, each
cold whenever it was needed. A node now offers its last good dictionary to all the shards that it leads, and a shard takes it unless
one of its own would be 4% better. At 0.7 of [traffic.json](../../benchmarks/compare/trials/traffic.json), one run each, unpacking fell from 0.89 s of 12 to 0.51.

## A get that reaches Pebble

It costs 25 to 30 µs, spread over seven or eight levels and sublevels, at each of which Pebble finds a table, opens it and asks its filter.

**Keeping an iterator** for each shard, with its recent tables open (`68fad3c`), seemed sure to help. We let the two nodes of a
cluster change method every second, and timed 45,000 gets of each kind on each:

| | µs a get |
|---|---|
| Pebble's `Get` | 29.9, 31.2 |
| A kept iterator | 31.4, 31.9 |
| The same, bounded to the key | 29.8, 30.5 |

A kept iterator is itself cold memory, and cannot stop at the first level that has the key. It was removed (`e307d83`).

**So fewer gets should reach it.** The cache of records had a twelfth of a node's memory, and Pebble's blocks most of five twelfths. Now
records have a third and the store a quarter. In a one-off model of the cache under the peak's keys, that takes misses from 21% to 11%. But each
miss now finds its block less often, so the gain is smaller, and near the noise of a busy machine. `BenchmarkCutAndDrain -share 0.25`,
with only its steady phases, both builds at once, three times:

| | Seconds in Pebble's gets | µs an event, in the first phase |
|---|---|---|
| A twelfth | 18.6, 17.0, 19.6 | 43.2, 43.1, 49.5 |
| A third | 15.8, 18.0, 14.0 | 38.4, 44.0, 35.2 |

## Memory

A get made about ten objects, all in memory that no cache held. Now the reads of a batch build their responses in the same
place, and each is encoded at once into a buffer that gRPC gives back. The price is a rule: a response lasts only until `reply` returns.
Tenants moved from a `sync.Map` to an open hash table.

## All together

Two regions of one node, each with a full-size node's tenants, shards and traffic, but 4 million records and 1,100 MiB. `7080810` (with the
mend below) and `9101a93` in turn, three times, on a busy machine. Seconds of CPU in 20 s, from a profile:

| | Before | After |
|---|---|---|
| Reading, and encoding the answers | 6.1, 6.5, 6.6 | 5.2, 5.2, 5.0 |
| Of that, unpacking | 1.13, 1.08, 1.12 | 0.64, 0.54, 0.72 |
| Pebble's gets, the writes' included | 2.6, 2.8, 2.8 | 2.3, 2.5, 2.3 |
| The whole node | 15.9, 16.4, 16.4 | 15.4, 15.3, 16.1 |

The same two commits on a quiet machine of another make, with 3 million records and two threads a node. Other changes lie between
them too, of which writing tables in strides is the largest.

| | Before | After |
|---|---|---|
| Server CPU, µs an operation | 73.8, 73.6, 75.0 | 61.5, 76.7, 65.8 |
| Read p99, ms | 4.5, 3.8, 3.9 | 3.5, 5.1, 3.6 |
| Write p99, ms | 5.6, 4.7, 4.9 | 4.4, 6.4, 4.5 |
| Write p99.9, ms | 14, 14, 8 | 22, 30, 21 |
| Memory a node, MiB | 817, 899, 858 | 973, 1,032, 984 |

**The slowest thousandth got worse, and we do not know why.** On the busy machine the p99 was worse too, in every run. One suspect is
the new division of memory: at so small a budget it leaves two fifths less for unsaved changes, which at 4 GiB it does not.

## A bug on the way

A load fell from 160,000 records a second to 4,000, and stayed there. Keys that arrive in order leave a staircase of tables, each
overlapping only the next. Pebble counts a sublevel for each step but compacts by depth, so it rightly did nothing, and a node that went by the
count held itself to be strained for ever. It now goes by the depth.

## Not built

- **Unpacking in the client.** By the profile above it would spare a node 4% of its CPU and two thirds of the bytes of its answers. But the work would
  only move, to where the dictionaries of all the nodes take turns; and a dictionary holds scraps of many tenants' documents, so most credentials could never be given one.
- **Looking up a batch's keys together**, so that their misses overlap. A batch has only a few reads, and the lookups are under a tenth of their cost.
- **Cheaper lists.** They are 2% of reads and a sixth of their CPU: each opens every level, and goes through the keys not yet sorted.
