# 921. An old answer of the witness undid a word

**How it showed.** As [758](758-no-takeover-worked-after-an-unseen-drain.md), after its fix, if the drain had not changed the directory's leader.

**Cause.** That leader still had the dead witness's last answer, and put its seats back in the lease record.

**Fix.** An answer from before a word sets no seats.

**Test.** `TestAnOldAnswerOfTheWitnessDoesNotUndoAWord`.

**Found by** the project's own tests: one of 700 runs of `TestRecoverEndsRandomCombinationsOfFaults`.
