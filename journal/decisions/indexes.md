# Indexes

**The problem.** The newest 50 open orders of 200,000 took a scan of 2 s. An index kept by hand in records cost seven operations a
change, and a forced replay corrupted it. A page must equal a scan as of its `seq`, in both regions and through every fault.

## Where the rows live

| Option | Why not, or why |
|---|---|
| A consumer of the feed keeps them | It could be neither unique nor current in a cut |
| Each region works them out as it applies a write | The other region would parse every document, and read every record that is overwritten. Today it reads nothing. Its rows would differ wherever it has lost a record |
| Hidden records under the byte `0xFF`, as further operations of the entry | The first plan, and not built. The inbox and the undo need nothing then, but everything else that reads an entry's operations or the table of records must filter them: the feed, the logs, the ledger, tombstones, salvage, rescue, the count of records. One missed filter shows a row as a record, or files it as a write |
| **A table of their own, and two lists in the write's entry** | Chosen. No reader of operations or records changed. The digest, a re-seed and a purge follow from the table's declaration. The entry lists the rows that it removes as well as those that it adds, so it needs no undo |

The ledger needed two lines: it drops the lists, and a replay works them out again. The conflict `guard` needed none, since a listing
rehearses the real replay.

## Smaller decisions

- **A query is a list** with an `index`. Tokens, `latest`, `snapshot`, passing on, admission and the accounts of memory came with that.
- **Building and dropping are entries that list their rows.** One deletion of a range would be quicker, but could not be retracted, and the regions'
  digests would differ after a takeover.
- **No row is ever stale.** A write over a lost record cannot know its old values, so it looks through the index for them. The alternative was to check
  each hit against its record. A check of uniqueness would then read a second record, which might be lost too, and stop the command.
- **Long values are refused, not cut.** A cut value sorts wrongly, and would need that check as well.
- **Numbers sort exactly,** as a power of ten and digits. A float would make 9007199254740993 equal to its neighbour in a unique index.
- **A creation's indexes are further requests** by the node that took it. The region that creates a tenant may not own it, and only the owner may add entries about it.
- **A restore defines indexes after the records.** Its commits could break a unique index on their way.

## What the tests found

The simulator's seeds from 7,000,000 define, drop and read four indexes under every fault. The checker's model sorts decoded values, and shares no code with the rows.

- A follower that had not yet applied a definition said that there was no such index, and the quick path of reads skipped the check of the feature level. Such a refusal now asks the leader.
- Seed 507000041: a survivor defined an index alone, which is safe, and an operator then let the other region take over in turn. The index was gone without a word.
  The winner now defines it again when the stranded entry arrives (bug 1601).
- Every other failure was the checker's. It took a plain write to have no guard, so a stranded one that a unique index refuses for now seemed to have the conflict `earlier` without cause.
  And it knew a snapshot's page by its cursor alone, which two queries may share.
- Thirteen bugs are planted in `test/mutants/indexes_test.go`. One survived at first: the story asked just after a cut, when the request is refused for another reason.

## Speed

`go run ./benchmarks/indexes -for 2s bin/homeport`, on 20 cores of an AMD EPYC that ran nothing else: six nodes, 200,000 orders of about 500 bytes, all in memory,
through the Go client. The ranges are of six runs, three at 5f53c3c6 and three with records fetched together, which changed nothing here.

| What | Measured | Goal |
|---|---|---|
| The newest 50 open orders, p50 | 0.33 to 0.44 ms, 1.09 to 1.13 times a list of 50 | Twice a list |
| The nodes' CPU for a put with two indexes, at 10,000 a second | 1.05 to 1.26 times one with none. Much of either is the fixed cost of so low a rate | 1.5 times |
| A build | 71,000 to 114,000 records a second | 100,000. **Mostly missed** |
| A neighbour's write p99 meanwhile | 15 to 22 ms, and 3 to 4 ms before | 1.5 times. **Missed** |

Those runs came before background work began to follow a cell's spare cores. The following figures are from four crowded cores.

- The first build made 8,000 to 10,000 records a second. Admission had counted each step as 2,048 entries of a backlog. Counted as 128, it made 38,000 to 46,000.
- A step of 512 records takes one replica about 2 ms, and 6 ms at p99 (`BenchmarkIndexBuild`). Half of that is to decompress and scan the documents.
- Steps of 128 records cut the rate to about a third, and did not clearly shorten the neighbour's wait.
- Clearing an index took quadratic time, since each step began at its first row and passed over all that had been removed. A cursor halved that benchmark's whole time.

### Where the neighbours wait

At e4905ed2, on the same 20 cores, by the leader's stages of its slowest writes. A build ran at 103,000 to 140,000 records a second, and the neighbour's p99 was 2.7 to 3.1 ms before it.

| Trial | Builds | The neighbour's p99, ms | Of the slowest: replication, and the leader's own sync in that |
|---|---|---|---|
| As it is | 6 | 12 to 24 | 5 to 17, and 0.4 to 1.1 |
| No collections | 4 | 16 to 22 | 9 to 13, and 0.4 to 1.5 |
| Files in memory | 6 | 8 to 14 | 4 to 10, and 0.1 to 0.7 |
| Steps of 128 records, which ran at 62,000 to 66,000 | 2 | 12 | 8 to 9, and 0.5 to 0.7 |

So it is neither the collector nor the leader, and the disk is a small part. **The writes wait for a follower's acknowledgement,** for about 10 ms in every 30. That is a lump: a follower
applies five steps in one go. The likely reason that this holds its acknowledgements is that a node with so little load runs Go on one or two threads. That was not shown directly.

Followers then began to [give way](giving-way.md) between entries, which left one step, of 2 ms. A step now also gives way between its records, on a leader too.
On three crowded cores that had seemed only to cost rate. On ten quiet ones it does not: 150,000 records, two builds a run, and the three in turn (`297d3cbb`). The neighbour's p50 and p99 were 1.4 and 2.8 ms before.

| Who gives way within a step | Runs | A build: thousands of records a second | The neighbour's p50; p99, ms | Expiry: the same |
|---|---|---|---|---|
| Nobody | 6 | 99 to 159 | 3.3 to 5.6; 9 to 15, and once 24 and 46 | 39 to 46; 2.8 to 3.5; 10 to 18 |
| Followers | 3 | 117 to 177 | 2.0 to 3.0; 9 to 10, and once 36 | 41 to 44; 2.7; 8 to 10 |
| **All** | 3 | 126 to 167 | 1.7 to 2.4; 4 to 8 | 42 to 45; 2.5; 7 to 8 |

That halves the tail, which is **still 1.4 to 3 times** the usual one. A million records, once, were built at 120,000 and 139,000 a second, with a p99 of 6.6 and 10.7 ms.
To shorten it further, have the leader work a step's rows out in a reader, so that applying only checks that those records are unchanged.

## What is left

- [Expiry](expiry.md) came later.
- A query and a build fetch their records from the disk together, as lists do. No cold index has been timed.
- A write over a lost record holds its shard for as long as the scan of the tenant's indexes takes.
- An entry with rows that all three replicas lose cannot be rebuilt from its command, as a plain one may be. It takes the way of any other lost entry.
- [Requests got keys, and came to outlast rival takeovers,](index-requests.md) later.
- A definition that only lost disks had is not recovered from them. That takes a survivor that defined it alone, or the loss of both regions.
