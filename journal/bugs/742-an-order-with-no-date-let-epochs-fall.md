# 742. An order with no date let epochs fall

**How it showed.** A region on old disks took over on `confirm_down` with no `unix_ms`, and wrote under epochs below earlier ones.

**Cause.** Such an order fell back on 0.1.0's margins, which pass no forgotten recovery.

**Fix.** It is `invalid` in a region that has been down, has restarted unconfirmed, or must take over again. A region that has run on needs no date.

At first that was checked only as the order was taken, so one that waited through a stall or a restart went ahead. It is now checked before each amendment (`refusesIncomplete`).

**Test.** `TestOnlyAnOrderThatNeedsADateIsRefusedWithoutOne` and `TestAnOrderThatComesToNeedADateIsRefused`. The stories, and the lease's own tests, now date their orders.

**Found by** the project's own tests.
