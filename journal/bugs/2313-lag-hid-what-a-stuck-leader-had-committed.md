# 2313. Lag hid what a stuck leader had committed

**How it showed.** A leader stopped applying and went on committing. Its followers showed those writes. The other region lacked them for 20 s, and reported a lag of 0.1 s and nothing at risk.

**Cause.** A beat paired the end of the outbox, as the leader had *applied* it, with the instant at which it last *led*.

**Fix.** That date is no later than the commit of the oldest entry that the leader has yet to apply.
A resting shard had the same fault by another way, since only applying stirred it. A proposal now does, and it does not rest while one is under way.
Such a leader is also [replaced](2341-one-sick-leader-stopped-its-shards.md), so the case that found this no longer reaches the state.

**Cost.** Lag includes the leader's queue of entries to apply, which is usually a millisecond.

**Test.** `TestLagCoversWhatALeaderHasCommittedAndNotApplied`, which looks before the leader is replaced.

**Found by** a model, testing on real processes.
