# 144. The list of losses needed East

**How it showed.** While East was down, `homeport losses` and `homeport losses clear` failed after 30 s, though West served and its alarm said to run them.

**Cause.** Those requests stay in one region, and the commands took the first.

**Fix.** They ask whichever region answers.

**Test.** The end of `test/commands/testdata/losses.txtar`.

**Cost.** While a region is frozen they may wait 5 s for it.

**Found by** an independent tester of the operator's tools, on real processes.
