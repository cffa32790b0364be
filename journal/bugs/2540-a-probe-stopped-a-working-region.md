# 2540. A probe stopped a working region

It came with the fix of [2341](2341-one-sick-leader-stopped-its-shards.md), and was never released.

**How it showed.** All writes were small. One follower's packets over 1,500 bytes were lost, and the other follower was stopped. The shards had no leader, and 11 of 191 writes were acknowledged.
With that fault on all three nodes, none of 30 was. 0.4.0 acknowledged every write in both cases.

**Cause.** A leader asked every 1.5 s for a roll call's answer of 9,000 bytes, to learn whether large packets reach it. That answer took the connection of entries and votes, which carries nothing behind a lost packet.

**Fix.** The padding is gone, with its two fields and its name in level 5.

**Cost.** [2542](2542-a-leader-that-large-packets-do-not-reach-stays.md) was open again, until probes had a connection of their own.

**Test.** `TestSmallWritesGoOnOverPathsThatLoseLargePackets`.

**Found by** a model, testing on real processes.
