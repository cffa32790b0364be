# 271. A waiting shard was not in `waits`

**How it showed.** Two of a shard's machines lost power while the other region was down. Three seconds after their return the shard waited for a word, and the status had an alarm for that, but no wait.

**Cause.** A shard with no grant listed no wait, and a new history has none until its predecessor's has run out. But a word counts from the moment at which the directory takes the history.

**Fix.** The wait is listed from that moment. The three seeds pass on `683973ad` with this change alone.

**Test.** `TestTheStatusAsksForTheWordThatAShardWaitsFor`, in `test/stories/olddisks`.

**Found by** the simulator on `636df519`: 81000370, 61081000048 and 71081000223.
