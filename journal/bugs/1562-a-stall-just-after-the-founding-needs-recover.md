# 1562. A stall just after the founding needs `recover`

**Open.** Release 0.3.0 has it too.

**How it showed.** A test's new cluster stalled for under a second, just after `homeport init`, and both directories lost their leaders. It never
served: East listed `both_forgot`, and West `predecessor_may_run`. In the simulator the window is about 200 ms.

**Cause,** by reading. That a region is new is known only to the leader that found its directory empty (`keeper.founding`). If both regions change
leaders after one has recorded its incarnation and before either has had a lease, the one takes itself for restarted, and the other cannot confirm it.

**Not tried.** The lease record could say that the region has never had a lease. But a disk from that moment would then say so for ever.

**Test.** `TestAStallJustAfterTheFoundingNeedsNoOperator`, which is expected to fail.

**Found by** `TestRescheduling`, on a loaded machine.
