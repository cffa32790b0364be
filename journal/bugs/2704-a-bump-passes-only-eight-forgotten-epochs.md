# 2704. A bump passes only eight forgotten epochs

**Open.**

**How it shows.** It was shown in the arithmetic, and not on a cluster. A cluster has had an epoch bump. A tenant's epoch then rises by ten through takeovers, in a history that is lost, and a second bump follows.
The numbers go on 1,985,030 below the lost history's, so a sequence that takes that many more gives one of them again. With more forgotten epochs the distance grows by five million for each.

**Cause.** [A number's shift](../decisions/numbers.md) follows from the epoch. A generation is worth 5 × 10⁷, since dates use nearly all of 53 bits, and an epoch 5,198,503, which must pass a cut's backlog of numbers.

**What was weighed.** None was built.

| Option | Why not |
|---|---|
| Make a generation worth more | Dates would pass 2⁵³ sooner, and [already can](2702-a-restore-and-a-recovery-use-up-the-numbers.md) |
| Make an epoch worth less | A tenant would run out of numbers sooner in a cut, and the limit would only move |
| Add a large constant for each bump | The lost history may have had more bumps than the one that follows it, and would then be further ahead |
| Have every bump go by the date | That passes anything, but no node's calendar is trusted just after a power loss, so each would need an operator |

**Test.** `TestALaterEpochBumpPassesTenForgottenEpochs`, marked.

**Found by** a model, by reading.
