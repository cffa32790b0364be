# 2203. Both regions wait after an upgrade amid faults

**Open, and not traced.** The fault may be the product's or the checker's.

**How it showed.** In seed 10132007401466, an upgrade with cuts and full disks, both regions stayed `fenced` and asked for `homeport recover`. The checker expected no need of an operator.

**Test.** `TestAnUpgradeOnFullDisksNeedsNoOperator`, which is expected to fail.

**Found by** [fresh seeds](../findings/seeds-that-still-fail.md#not-traced).
