# 2101. A page of the feed understated its lag just before a takeover

**How it showed.** Seed 130601810743. In a cut, East won the witness's vote. Its pages then said that their lag was 0.2 s, though they lacked a write of West's from 1.4 s before. The cut ended while East waited out West's lease, so that write arrived and survived.

**Cause.** The link was left out of the lag as soon as the other region was deposed. But its writes are cut off only when the shard takes over, seconds later.

**Fix.** The link counts until the replica has applied that takeover (`completeAt`).

**Test.** `TestLagCountsADeposedRegionsWritesUntilTheShardTakesOver`.

**Found by** the simulator, with a random seed.
