# 2317. A proposer rehearsed a replay on live state

**How it showed.** It had not. To spare an operator the advice to force in vain, `plainest` ran a forced replay inside apply, on the proposer alone, whenever the
refusal's sentence ended in that advice. A flag kept it from writing, but the replay of a creation changed the shard's state regardless. One reworded message would have
made replicas differ.

**Fix.** `plainest` is gone. The leader improves the refusal afterwards, on a snapshot and a worker, by the item's conflict and not by its words. That snapshot is later,
so it changes only which refusal is given. A commit and a replay also end in one function, `save`, so no new check of indexes or quota can miss either.

**Cost.** A refused replay takes one more read.

**Test.** `TestAConflictAdvisesNoForceThatAGuardWouldRefuse` shows that the advice is still right.

**Found by** a model, by reading.
