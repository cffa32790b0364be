# 2461. A verdict of `quota` hid a stranded replay's conflict

**How it showed.** A tenant was at its quota. Two writes to one record were stranded, and so was the replay of the first. The second was forced. The stranded replay was then made without force, over the second.

**Cause.** A stranded replay has its original's conflict, but only if it has none of its own. Its own was `quota`, which leaves the decision to the write. That [counts indexes too](2315-three-small-wrong-answers.md), and found room.

**Fix.** From level 5 a verdict does not judge the quota at all. Below that level the leader rehearses the replay in that way, and refuses it.

**Test.** `TestAQuotaHidesNoConflictOfAStrandedReplay`.

**Found by** a model, by reading.
