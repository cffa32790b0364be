# Seeds that asked too much

These failed on `569d8299`, and were traced to what the simulator demands.

**"The survivor keeps every log"** (160671000058, 160671000171, 160671000186, and all 4 failures among 300 seeds from 160672000000). The budget of 16 KiB is each node's own. With one shard to a cell, the clients had written 11 to 13 KB to the fullest node when the 90 s ran out.
The simulator now waits for as long as the logs grow within the budget. It still fails if they stop growing, or stay over it.

**"Shards wait for a word that the status does not ask for"** (160000000115). The survivor's directory had a new leader, which waits out the longest lease again. Its shards list no wait until then, and the simulator looked after 3 s.
It now looks once that lease is over.

**"A node still has a replica"** (151671100041). Two replicas had saved some entries of the outbox, and the fault damaged the same documents on both. The records were repaired or overwritten, and East was re-seeded.
But for some documents that later writes had replaced, the repair found no sound copy, so one run of the log stayed damaged.
A replica that has moved away is kept for as long as its leader lacks a value, since its remains may help. That is as designed, and the seed still fails.
Whether a Raft log had those entries when the damage was done was not established.
