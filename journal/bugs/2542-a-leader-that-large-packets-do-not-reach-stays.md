# 2542. A leader that large packets do not reach stays

**Open.** It is what [2341](2341-one-sick-leader-stopped-its-shards.md) left.

**How it shows.** Large packets to a leader are lost, as with a wrong MTU. Large writes that other nodes pass to it fail, and so can small ones behind them on the connection. It keeps the lead, and no alarm names it.

**Cause.** A leader is judged by the entries that it was given, and it is never given these.

**What we tried.** Padded answers to roll calls found it, but [stopped regions that were working](2540-a-probe-stopped-a-working-region.md). A probe on a connection of its own would not. It has not been built.

**What ends it.** Mending the network, or stopping the node.

**Test.** `TestALeaderThatLargePacketsDoNotReachIsReplacedWithinTenSecondsAndNamed`, marked.

**Found by** a model, testing on real processes.
