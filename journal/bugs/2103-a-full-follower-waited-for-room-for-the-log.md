# 2103. A full follower waited for ever for room for the log

**How it showed.** Seed 311237 of `TestSmallDisks`. In a rejoin, one follower's disk filled while it held a shard twice, and it fell behind. The others finished, and had room again. It stayed behind and not ready. No answer was wrong.

**Cause.** The entries that would have freed its disk lay behind some that it had no room for. A snapshot would have fitted in its replica's place, but a leader sends one only if its log no longer reaches back. With no more writes, that never came.

**Fix.** A follower that has declined entries for 30 s asks for a snapshot (`starvedOfRoom`). As before, it gives up its replica only if the other voters are current, and it has seen the snapshot whole.

**Test.** `TestAFollowerWithNoRoomForTheLogCatchesUpFromASmallerSnapshot`.

**Found by** the simulator, with a random seed.
