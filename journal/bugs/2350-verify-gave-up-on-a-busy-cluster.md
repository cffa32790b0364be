# 2350. `verify` gave up on a busy cluster

**How it showed.** With 60 million records at the peak, beside heavy reads and listings, one node "did not answer in time", and the command failed with half of its shards done.

**Cause.** There were two. The Go client took any call back from a node that had been silent for half a second. A scan may take minutes but is repeated only in its first 30 s, so after that a short stall ended it, and threw its work away. And one shard's error ended the whole command.

**Fix.** A read that may have no further attempt stays with its node until its deadline, or until the connection is given up after 10 s of silence. `verify` begins a shard again after any passing refusal, for as long as both regions lead that shard, and counts only the attempt that ends. A region that is too busy to show a write is no longer reported as a difference.

**Cost.** On a cluster that stays too busy, the command goes on until it is interrupted. It was not run again at full size, and is no faster.

**Test.** `TestABusyShardIsTriedAgainAndCountedOnce`, `TestAShardWithNoLeaderEndsTheComparison`, `TestAScanThatMayNotBeRepeatedSitsThroughASilence`.

**Found by** a model, on separate machines.
