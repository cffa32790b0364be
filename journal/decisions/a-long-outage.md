# A long outage

2027-01-08

**The problem.** `--log-budget` and the replay window were split evenly by shard, so an outage of 45 s forced a re-seed of a busy one. That fetched one piece of 256 KiB for each round trip: 827 MB took 365 s.
And where the budget was larger than the disk, a survivor refused writes and kept the log.

## What we built

- **Budgets by need** (`mirror/budget.go`). A shard may have what the others do not use, and never less than an even share. So with 48 shards, one busy one lasts up to 48 times as long. The total is at most a third of the room.
  Shares in proportion to each shard's rate were not built: one tenant could then shorten its neighbours' replay windows.
- **A window of pieces** (`mirror/seed_pull.go`), by the same rule as [a stream's](bounding-lag.md). The survivor keeps each piece until it has arrived, so a lost one is simply asked for again. On a slow link, or with little room, it is one piece.

`reseed.json` moved 829 MB in 14.6 s, which is 57 MB a second and 25 times as fast, in one run on eight crowded cores. No request was refused.

## What a survivor keeps

| | Bound |
|---|---|
| The outboxes | The budget. Their undos take up to as much again |
| Idempotency records | 77 minutes' worth, and as much from each side of the takeover |
| Tombstones | 100,000 for each tenant |
| The outboxes, once the other region is back | What is written until each shard's re-seed ends |

None grows with the length of the outage beyond that. `TestASurvivorOutlastsAnOutageOfAnyLength` writes twice what the disks hold. After `--confirm-down` the log is still kept whole, since both regions may have taken over.

## Fifteen hours, by arithmetic

Take a billion records and 150,000 writes a second, on four cells. The log would have 8 billion entries, so each cell passes a budget of 4 GiB within minutes, and every shard is re-seeded.

| For one cell | At 700 bytes a record, as in that run | At 250 |
|---|---|---|
| 250 million records | 175 GB | 63 GB |
| Idempotency records for 3.9 hours, at about 50 bytes, if every write has a key | 26 GB | 26 GB |
| Over one connection, at the 40 MB a second measured between real machines | 84 minutes | 37 minutes |

Cells re-seed side by side. An outage of four hours would take as long. The connection is the limit, so more of them would be the next step. Until its turn a shard's log is kept and sent though the snapshot makes it useless,
which at these rates adds about half as much again. None of this was run.
