# 2131. The recorder took a move of unknown outcome for a refused one

**How it showed.** Round 1799575825 of `make torture`, on two sites: "a tenant was moved when no operation was under way to do it". The move's answer had been lost between two nodes. `homeport record` could raise the same false charge.

**Cause.** The recorder read a refusal's `outcome` only for its own list of writes, which had no order on it. So every refused move, failover, failback and vouch passed for `not_applied`. The cluster was right.

**Fix.** It asks the request's traits, as the nodes do. A refused order that has no outcome is now a violation.

**Test.** `TestARefusedOrderIsRecordedWithItsOutcome`. The round is not among the kept ones, since its seed does not decide whether an answer is lost.
