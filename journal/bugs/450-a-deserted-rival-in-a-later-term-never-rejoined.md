# 450. A deserted rival in a later term never rejoined

**How it showed.** Seed 3070012203, on b0a90931: a voter of a shard knew no leader for ever, and its region stayed fenced.

**Cause.** The voter had a rival history, whose other voters raised its Raft term as they compared logs, and then moved away. A replica gave
way only to a leader of at least its own term. It told that term only to its own voters, so the group never reached it.

**Fix.** A replica whose voters have left gives way to a leader that has most of its own, whatever the terms.
`TestARivalWhoseVotersHaveLeftGivesWayThoughItsTermIsLater` failed before. The first form of this rule was too wide ([bug 470](470-a-voter-gave-way-to-a-leader-that-had-only-been-paused.md)).
