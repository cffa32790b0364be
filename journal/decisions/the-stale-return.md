# The stale return

2027-01-04

> Partly superseded by [A share of each round](a-share-of-each-round.md): catching up no longer has a pace or a deadline.

**The problem.** At full size, 2.28 million stranded writes took 232 s to reach both ledgers, where 180 is asked and 60 hoped for.
We guessed that filing was dear. The raw results said otherwise: three quarters were filed within 100 s, and the last
minute was a trickle of 1,800 entries a second. That is about the busiest shard's share divided by 220 s, the deadline of an ordinary drain.

**The pace.** Stranded entries now have their own deadline, 50 s from when the deposed twin is heard again. Until the last is filed the survivor
carries both regions' clients and has nobody to fail over to, so going gently only makes the bad time longer. The least pace also had a flaw. It was the sum of
each backlog's *largest* size over the deadline, but streams take equal turns, so the largest fell behind, and lost the others' shares when they ended.
It is now what is left over the time that is left (`mirror/drain.go`).

**What then stood in the way,** in the order that profiles showed it:

| Cost | Share of a node | What was done |
|---|---|---|
| Each write asked the store whether it was the retry of an open item; so did each item that was filed | About 5% in the survivor, for as long as any item is open | A sieve in memory, as for receipts (`shard/namesakes.go`) |
| The undo followed each [reference](what-a-write-overwrote.md) to fetch a document that it would reach anyway | 28% in the deposed region | Between writes that are stranded together, it stays a reference |
| It sought each run of the log by itself, and a quiet shard's runs hold few entries | 72% on the day that scans became dear, then 11% | It reads back up to 512 entries at once |
| The busiest shard took one step of 256 entries a round of Raft, and had not finished after a minute | | Steps of 2,048 |

A reference can stay because the ledger never forgets: the earlier write is filed first in the survivor, and before anyone may read in the deposed
region. Whoever lists or replays an item follows it then. So a document crosses the link and is filed once, not twice, and the undo
sets a record once however often it was written. Salvage can arrive without the entries before it, and so still carries whole documents.

Reading the code showed one more thing. Raft bounds a commit by the bytes of its commands, and a step was a few bytes, so a copy that lagged
would have undone everything in one. A step now carries 64 KiB of ballast. The simulator seldom strands enough for two steps, so 250 seeds were also run with steps of 5.

**Measured** on one busy 32-core machine, at the share of the busiest cell: 12 shards, three nodes a region, a core for each of the survivor's nodes, data in memory.
A cut of 60 s at 25,000 writes a second, with `tenant_zipf` 1.25, stranded 720,000 to 850,000. The survivor then carried 7,000 writes and 50,000 reads a second. Old and new ran alternately.

| | Before (`2a22751`) | After (`55e8ee0` twice, then `a595881`) |
|---|---|---|
| From the return until both ledgers are whole | 225, 157, 172 s | 56, 55, 55 s |
| Write p50 meanwhile | 31, 27, 26 ms | 6, 16, 9 ms |
| Write p99 meanwhile | 291, 266, 403 ms | 52, 117, 66 ms |
| Write p99 just before the return | 22, 28, 40 ms | 10, 18, 18 ms |
| Missed | 0.08, 0.04, 0.01% | 0, 0.009, 0% |

The time is this work's. The latencies are not only that: [the store](no-memtable.md) and [the logs](draining-a-backlog.md) changed between the same commits.
The survivor's p99 is still four to seven times what it was just before, and a longer deadline would trade time for that.

**Not built:** filing items in runs, and shipping entries while the undo is still under way. The deadline now sets the time, and neither would change it.

## On separate machines

With the deadline at 50 s, a survivor on two-core machines shed 4% of its writes while it filed, and their p99 was 820 ms. So the deadline is 120 s, and the
aim of 60 is given up. Three runs then took 118 to 133 s, refused nothing, and had a write p99 of 48 to 51 ms. Those were other machines, and had one more
change: the records that waiting undos will need are now read ahead, off the loop. Neither change was timed alone.
