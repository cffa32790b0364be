# 1562. A stall just after the founding needs `recover`

**How it showed.** A test's new cluster stalled for under a second, just after `homeport init`, and both directories lost their leaders. It never
served: East listed `both_forgot`, and West `predecessor_may_run`. In the simulator the window is about 200 ms. Release 0.3.0 has it too.

**Cause.** That a region is new was known only to the leader that found its directory empty. If one directory was confirmed and then changed leaders
before it had a lease, it answered that it was established. The other would then be confirmed only by a peer with a lease, which only it could give.

**Fix.** The order names both directories' histories, so it can [speak for one](../../internal/core/region/lease/initialize.go) until that is first confirmed: while both
are still those histories, neither has forgotten anything. Nothing new is stored. The late one still agrees an epoch bump, since its peer cannot say that it is new.

**Test.** `TestAStallJustAfterTheFoundingNeedsNoOperator`.

**Found by** `TestRescheduling`, on a loaded machine.
