# 2592. A detour never ended under load

It came with the fix of [2417](2417-a-node-that-cannot-hear-another-cells-leader.md), and was never released.

**How it showed.** Two nodes 2 ms apart were cut for 2 s, under 1,000 writes a second. After the heal their packets still went by way of a third, with no alarm. When that was stopped, 70 to 200 writes ended as `unknown`.

**Cause.** A packet that came by a detour began one at its receiver, so that the answer would get back. With a packet always on its way, each end kept the other going round. A late answer to a ping did the same.

**Fix.** Only a node's own pings begin its detour, and only if it has not heard the peer directly since. The peer answers by the way that those pings come, for half a second after the last.

**Cost.** None.

**Test.** `TestADetourEndsUnderLoad`.

**Found by** a model, testing on real processes.
