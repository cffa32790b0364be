# 2409. The archive's end went back when a region died

**How it showed.** The archive turned to West, and its end jumped back by half a minute. A rebuild `--at end` exited with 0 and had 1 of 31 orders.

**Cause.** A page's lag is only an upper bound, and the archive replaced what it knew with each page's.

**Fix.** It keeps the later of the two times.

**Cost.** None.

**Test.** `TestAnOverstatedLagTakesBackNoTime`.

**Found by** a model, testing on real processes.
