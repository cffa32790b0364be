# 2542. A leader that large packets do not reach stays

It is what [2341](2341-one-sick-leader-stopped-its-shards.md) left.

**How it showed.** Large packets to a leader were lost, as with a wrong MTU. Large writes that other nodes passed to it failed, and so could small ones behind them on the connection. It kept the lead, and no alarm named it.

**Cause.** Each new connection stuck as the last had. And a leader is judged by the entries that it was given, and it was never given these.

**Fix.** [Two parts](../decisions/paths-that-lose-large-packets.md). A connection that the kernel gave up is dialled again with small packets, so the writes arrive. That needs no feature level.
From level 5, nodes also probe each path with a full packet, on a connection of its own. A node whose paths alone fail is sick, since its clients' connections have the same fault.

**Cost.** What was on a connection when it stuck is lost, and a write without a key then ends as `unknown` after 8 s. Probes are 36 kB a second each way for a node of three.

**Test.** `TestALeaderThatLargePacketsDoNotReachIsReplacedWithinTenSecondsAndNamed`, `TestWhoIsNamedForLosingLargePackets` and `TestAPathThatLosesLargePacketsIsUsedWithSmallOnes`.

**Found by** a model, testing on real processes.
