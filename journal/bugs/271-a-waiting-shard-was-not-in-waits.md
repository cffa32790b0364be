# 271. A waiting shard was not in `waits`

**How it showed.** Two of a shard's machines lost power while the other region was down. Three seconds after their return the shard waited for a word, and the status had an alarm for that, but no wait.

**Open.** Not traced. The wait may only be listed later.

**Test.** `TestTheStatusAsksForTheWordThatAShardWaitsFor`, which is expected to fail.

**Found by** the simulator on `636df519`: 81000370 and 71081000223.
