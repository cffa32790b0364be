# 145. The status did not say why a drain waited

**How it showed.** While the other region was cut off or dead, the drain of a second machine of the directory stayed at "copies left to move: 1". Nothing said why.

**Cause.** That move [is held back](26-a-region-was-founded-twice.md), since it would cost the region its lease. The directory's leader told nobody.

**Fix.** It raises an alarm that names the wait and its end, also for a dead machine that is not replaced. `node drain` itself still only counts.

**Test.** `TestACutDuringADrainStopsNoWrites`, in `test/stories`.

**Cost.** None.

**Found by** an independent tester of the tools, on real processes.
