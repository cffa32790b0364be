# 1312. A stalled rejoin stopped the survivor

**How it showed.** East came back on nearly full disks, and could not take West's log. West kept that until it refused every write.

**Cause.** The log counted against its budget only while the deposed region was silent. And it could be abandoned only until the entry that ends the rejoin had arrived, which a full region can still send.

**Fix.** The log's share of the room holds for as long as the other region is deposed. From feature level 4 on it may be abandoned after the rejoin too: the peer shard then finds entries gone, and asks for a re-seed.

**Tests.** `TestARegionThatReturnsAndTakesNothingDoesNotStopTheSurvivor`.

**Found by** an independent test of small disks, made by a model.
