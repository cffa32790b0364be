# The owner works changes out

2027-01-08

**The problem.** An order had to read its stock and write it back under the ETags. With both coasts ordering from one merchant, West lost every race.
After a failover no stranded order could be replayed, since each held whole stock records that the survivor had written since.

## The design

A commit says `add`, `merge`, `check` or `if`, and each replica of the owner works that out as it applies the command. The entry has the resulting puts, so the link, the undo, logs and backups did not change.
It also has what was asked, which only a replay reads.

| Not built | Why |
|---|---|
| The leader works it out before proposing | It would have to guess the outcome of its unapplied proposals, or take one order at a time |
| Only the request crosses the link | Less to send for large documents. But the inbox would read records, so one damaged record would stop a shard's mirroring, and no log could show the documents |
| Decode, change and encode | That respells numbers and escapes, and reorders members |

Replicas now compress documents themselves, and must get the same bytes. A test pins those, so that a new zstd cannot slip into a rolling upgrade.

- **A name that a document has twice** fails an operation that passes it, as RFC 6901 says. To change the last would leave readers of the first with the old value.
- **Force overrides no guard.** Otherwise one forced run could take stock below its `min`.
- **An ETag on an add or a merge** makes any later write a conflict. Its client asked for just that version.
- **An add that was rescued from damage may be refused,** where a put would be forced. A put can be made twice, and an add cannot.

## Conflicts by field

A record names only its last write, so a watched tenant's edits leave marks (`shard/marks.go`). A note for each edit, like a tombstone, would grow with the outage and overflow just for the busiest merchants.
So a mark is overwritten, and its entry carries the old one for the undo. Puts leave none. Stranded adds do not wait for each other, or one order that is out of stock would hold up all after it.

`TestRandomEditsConflictJustAsTheirFieldsSay` replays in random orders between live writes. In 3,000 seeds no replay undid a write, and none was refused without one.

## Numbers

Orders of 40 lines among 200 articles, flat out from both coasts, on 32 cores at `2a702100`: `benchmarks/cell/run -tenants 100 -records 1000 -seconds 3 orders rewrites`. These are the medians of three runs in turn.
A rewrite reads its 40 records at once. CPU is for each order placed, on all six nodes.

| Record; buyers a coast | Rewrites a second, East; West | CPU, ms | Adds a second, East; West | Their p99, ms | CPU, ms |
|---|---|---|---|---|---|
| 200 B; 1 | 245; 0 | 4.1 | 536; 14 | 3.4; 75 | 2.7 |
| 200 B; 8 | 155; 0 | 9.6 | 1,969; 107 | 8.6; 87 | 1.7 |
| 5 KB; 1 | 106; 0 | 12 | 181; 13 | 9.9; 86 | 11 |
| 5 KB; 8 | 68; 0 | 56 | 309; 81 | 43; 122 | 10 |
| 100 KB; 1 | 12; 0 | 136 | 5.3; 4.7 | 238; 272 | 143 |
| 100 KB; 8 | 3.3; 0.7 | 1,334 | 12; 2.7 | 932; **4,736** | 98 |

The floor for West is one round trip of 70 ms, and its p50 is 73. A line of a small record takes 42 µs on six copies, against a roofline of 25 for a write.
A large record is rewritten whole for each add, so keep counters in small records. In the last row the merchant's queue is nearly as long as the 0.9 s that a forwarded attempt lives, and West is served only once East stops.

These are from a crowded machine, each change by itself:

| Change | Gain |
|---|---|
| Skipping through a stored document, in place of `jsontext`'s decoder (`fe168902`), which checks it again | 1.7 times, on documents of 10 KB and 1 MB (`BenchmarkAdd`) |
| 10,000 fields in a commit, down from 65,536 | The dearest request to parse, from 160 to 17 ms |
| Telling admission that an edit may cost six times what it reads | A neighbour's write p99 under a flood of the dearest edits, from 2.8 to 0.8 s, in one run each. Under large puts it is 0.25 s |
| What was asked stays encoded in the entry | The other region's allocations for an order, from 175 to 47 |
| A get before each scan of the stranded merges (`83fd0f32`) | Nothing, so it was reverted. The time was the memtable's sorting, which the next scan then paid |

A plain put makes as many allocations as before, of 32 bytes more. `BenchmarkApply` took 1.25 to 2.54 s of CPU before and 1.30 to 2.56 after, in 15 runs in turn.

**What is left.** One replica takes 2.3 ms to replay an order of 40 lines, and 0.3 ms to place it: the replay works it out twice, and scans once for each line.
The document that an add leaves is in no Raft log of its own region, so damage has one copy fewer to mend it from. Only plain puts train a tenant's dictionary.
