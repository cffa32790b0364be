# 1241. The plan of `recover` leaves out the shards' takeover

**How it showed.** In a cut, the founders changed their addresses, West came back empty, and East rebooted. `homeport recover` had East take over. It then stopped, because the next step was to let East's shards take over with the records that they have, and its plan had not shown what that could lose. Promise A20 says that one run is enough. No check found a loss or a wrong answer.

**Cause.** The planner took over from a region that was dead, or empty and cut off. But it foresaw what follows a takeover only for a dead one. The first word for the disks comes before the order, and the shards need one that is given to the survivor, after it.

**Fix.** One test, `peerIsGone`, serves wherever the planner asks whether a region must do without the other. That also mended the step after this one: to end `tokens_refused`, the run had wanted a word that the disks were current.

**Tests.** `TestOneRecoverIsEnoughToTakeOverFromAnEmptiedRegionInACut`, and `TestRecoverEndsRandomCombinationsOfFaults`.

**Found by** two of that story's twelve combinations, once it [allowed only one run](../findings/strict-checks-of-waits.md#one-run-of-recover).
