# 101. Two foundings meet, and both regions stop

Still open.

**How it showed.** In [the check of the promises](../../docs/promise-verdicts.md), East had moved to new machines. Its founders started on empty disks and founded it again, and West came back on disks from before the move.
West rightly ignored the second founding, and the first went on writing with the witness's lease. When the network was mended, both regions stopped until East was given `vouch region`. No write was lost.

**Cause.** When the first founding meets the second, it counts as restarted, and waits for West to confirm it. If West has not met it by then, West takes it for a stranger, since its old disks name the founders' addresses ([bug 26](26-a-region-was-founded-twice.md)).
West waits to be confirmed too, so it cannot take over. [The runbook](../../docs/runbooks/needs-a-human.md) has this wait for a region that has lost power, which East had not.

**Test.** `TestARegionThatMeetsItsSecondFoundingNeedsNoOperator`, in `internal/core`, is expected to fail.
