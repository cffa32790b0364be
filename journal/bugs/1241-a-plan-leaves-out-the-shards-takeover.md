# 1241. The plan of `recover` leaves out the shards' takeover

**Open.**

**How it showed.** In a cut, the founders changed their addresses, West came back empty, and East rebooted. `homeport recover` had East take over. It then stopped, because the next step was to let East's shards take over with the records that they have, and its plan had not shown what that could lose. Promise A20 says that one run is enough. No check found a loss or a wrong answer.

**Cause.** The planner offers `takeOverWithWhatIsLeft` only once the status lists the shards' takeover as held back, which comes after the order. The run rightly takes no step whose loss was not shown.

**What ends it.** Run the command again.

**No fix was tried.** `beforeTakeover` could show that loss whenever it gives the word for the disks. We did not trace why the shards are held back in spite of that first word, and that should come first.

**Test.** `TestOneRecoverIsEnoughToTakeOverFromAnEmptiedRegionInACut`, marked. `TestRecoverEndsRandomCombinationsOfFaults` shows the way out.

**Found by** two of that story's twelve combinations, once it [allowed only one run](../findings/strict-checks-of-waits.md#one-run-of-recover).
