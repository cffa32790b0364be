# Bounding the lag of a healthy link

2027-01-08

**The problem.** On `59cbc9ed` one tenant at 14,000 writes of 3 KB a second built up 20 s of lag, with idle cores and no refusal. East's death then stranded 214,573 writes. There were two causes.
A shard had 2 MiB in flight, which is 21 MB a second over a round trip of 70 ms and a round of Raft. And a flood was held back only on a node where somebody had waited for the other region, and only by credential.

**The limits.** 80 MB a second needs about 8 MB in flight. Between real machines one connection carried 40.

## What we built

- **A stream's window is what it delivered in the last 250 ms** (`mirror/window.go`). A node's streams share up to 16 MiB. A backlog is read from the store in larger pieces as it goes faster.
- **A node's outboxes may hold what they delivered in the last second** (`admission/undelivered.go`). A tenant may have as much as is left of that, so a lone flood settles at half a second of lag, and many at one.
- **A cut holds nobody.** Nothing is held while a peer shard is silent, and the window widens while nothing is delivered. A backlog does not count, unless it has grown for 15 s while moving (`mirror/counted.go`).
  Writers then get seven eighths of what the link delivers. Without that, any short cut would free a flood for ever.

| Each by itself | Before | After |
|---|---|---|
| The window. Simulated, 1,500 writes of 40 KB in 1.5 s: undelivered at the end | 643 | under 300 |
| The hold. Simulated, twice what the link carries for 8 s, from 1 tenant or 30: peak lag | 4.2 s, and growing | under 2 s |
| The hold. Real processes, `outrun-link.json` at 20 Mbit/s, seven times what that carries: lag | not run | 0.56 to 0.71 s |

In that run, on a crowded machine, the other tenants' writes took 5 ms at the median and 34 at p99.
With `one-shard-mirrors.json` one shard's 318 MB crossed in 5.9 and 5.1 s from the heal, which is 54 and 62 MB a second. **That misses 80.** The receiver's rounds took 30 to 45 ms there, and it was not run on a quiet machine.

## What failed

- **Counting only committed writes.** All that had been held were then let through at once, and 30 tenants reached 4.8 s of lag. Admitted writes now count too.
- **Holding nobody for the first 250 ms,** so that a sudden honest load meets no window. A flood of thirty times the link made seconds of lag in that time, and failed an older test. The window is now only six times wider then.
- **One trial of 5 s for a growing backlog.** In `TestReadsWithTokensDoNotKeepARegionBehind` it was the other region's reads that took the link. The writer was slowed for them, so the backlog shrank, and the reads were never stopped. Three trials let that rule act first.

**Not built:** steering by the age of the oldest write alone. That reacts a whole lag late, so it would swing, and stop quiet tenants at each peak. Nor several connections for one pair of nodes, which would need the batches put in order again.

**What is left.** The first 3 to 6 MB of a flood are let through before anything is known of the link.
