# 277. A lag that was too low

**How it showed.** After nodes were killed and disks had failed, West reported a lag of 79 ms, which the simulator judged too low for a write that West lacked.

**Open.** Not traced.

**Test.** `TestLagCoversWhatARegionLacksAfterItsDisksFailed`, which is expected to fail.

**Found by** the simulator: seed 61081000012.
