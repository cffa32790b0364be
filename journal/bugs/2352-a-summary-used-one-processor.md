# 2352. A summary of the ledger used one processor of a region

**How it showed.** On 2 x 12 machines of two cores, a summary of 3.9 million items took 56 s with no load, and 262 s beside other listings. A bulk replay made about 6,000 writes a second at the peak.

**Where the time goes.** `go test ./internal/core/shard -run xxx -bench 'Backlog$' -benchtime 1x`, once, on four cores of a shared machine:

| | µs an item | Its largest parts |
|---|---|---|
| A client's write | 22 | |
| A summary | 26 | The rehearsed write 35%, the verdict 22%, loading items and other same-key items most of the rest |
| A replay | 34 | The write 27%, the verdict 19%, its checkpoint 14% |

Both profiles are flat, and a summary costs about what a write does. But 56 s is 14 µs an item, so the region was using one processor. A page went through the shards one after another, and each waited for the last.
The 262 s agrees with that: a long read keeps only a quarter of a thread on a full node.

**Fix.** From level 5 the shards are dealt out to 16 lanes, which fill a page side by side (`status/paging_lanes.go`). Every cell's leader then works at once. The Go client asks for pages of 1,000 tenants.

On four simulated cells, where each read takes up to 100 ms, ten summaries took 12.7 s in one lane and 4.1 s in 16. **It has not been measured on real machines.** A region of one cell gains nothing, since a node makes one scan at a time.

**Cost.** A cursor may have 4 KiB, and tenants come in another order. One summary takes a processor of every leader, though it gives way as before.

**What stands.** A bulk replay is no faster. It already runs on all shards at once, and a replay costs a leader one and a half writes. At the peak its rate is the share that clients leave, which is kept small on purpose.

**Test.** `TestASummaryAsksItsShardsSideBySideAndGivesEachTenantOnce`.

**Found by** a model, testing on real processes.
