# 742. An order with no date let epochs fall

**How it showed.** A region on old disks took over on `confirm_down` with no `unix_ms`, and wrote under epochs below earlier ones.

**Cause.** Such an order fell back on 0.1.0's margins, which pass no forgotten recovery.

**Fix.** It is `invalid` in a region that has been down, has restarted unconfirmed, or must take over again. A region that has run on needs no date.

**What is left.** An order that comes to need a date only in the seconds after it was taken still goes ahead without one.

**Test.** `TestOnlyAnOrderThatNeedsADateIsRefusedWithoutOne`. The stories that ran both with and without dates now run only with them.

**Found by** the project's own tests.
