# 1880. A stream that ended with answers queued crashed its node

**How it showed.** Under a flood of `test/hostile`, a node panicked in `heldUntil` with an index out of range. No release had this.

**Cause.** A stream that ends drops its queued answers, but kept their count. A batch that was still at work then planned their departure, and a busy node looks at the first of them for that.

**Fix.** The count is dropped with them.

**Test.** `TestABatchThatOutlivesItsStreamPlansNoDeparture`.

**Found by** `TestAttacks`.
