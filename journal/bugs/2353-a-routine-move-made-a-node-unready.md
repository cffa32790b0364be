# 2353. A routine move made a node unready

**How it showed.** While a shard moved for its load, the node that received it failed `/readyz` for half a minute, and the status pointed to the runbook for a lost disk.

**Cause.** Any replica that was placed on a node and did not vote yet made it unready. That is right for a repair, where nothing else says that a shard has only two replicas.

**Fix.** Such a replica does not count while three other voters say that they are current. They can say so only once it is a learner, so for its first second a move to a ready node is taken to be routine.

**That was only half of it,** as a run on real processes showed. `/readyz` also fails while a node sends clients to the other region, and an empty replica counted as catching up. The story had not looked at that.
Such a replica no longer counts there either.

**Cost.** A node that is given a repair says that it is ready for one more second.

**Test.** `TestARoutineMoveMakesNoNodeUnready` and `TestANodeThatReplacesADeadOneIsUnready`.
`TestANodeIsNotReadyWithoutAReplicaThatItShouldHold` demanded the old rule of a drain. It now demands it once the leaver has died in the middle of the move.

**Found by** a model, testing on real processes.
