# 451. A group waited for a founder that never led

**How it showed.** Seed 3070011514, on b0a90931: a new group never had a leader, and the status asked for a node that had been destroyed.

**Cause.** The founder died between writing the first entry and its election. The two empty replicas had compared logs with it, so its log
stayed the best one, though the directory had placed the group without it.

**Fix.** They compare afresh, as they would after a restart. `TestAGroupIsFoundedAgainWithoutAFounderThatDiedBeforeItLed` failed before.
