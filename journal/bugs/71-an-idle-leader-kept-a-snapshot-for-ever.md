# 71. An idle leader kept a half-received snapshot for ever, and its node then took no other

**How it showed.** In a random run, a replica was refused every snapshot, and never caught up. Its node counted two that it was receiving, which is the most.

**The cause.** Two other replicas of that node had been elected while they were being sent snapshots. A snapshot times out only while its group is awake, and an idle leader sleeps.

**The fix.** A leader stays awake until it has given the snapshot up (`tend` in `replica/group.go`).

**The test** is `TestAnIdleLeaderGivesUpASnapshotThatItWasBeingSent`. The fix cost nothing.

**Found by** the simulator's random runs.
