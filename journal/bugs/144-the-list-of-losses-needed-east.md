# 144. The list of losses needed East

**How it showed.** While East was down, `homeport losses` and `homeport losses clear` failed after 30 s, though West served and its alarm said to run them.

**Cause.** Those requests stay in one region, and the commands took the first.

**Fix.** They ask both regions, and use the first that has the list. So do the commands for credentials. A first fix took any region that had routes, and another tester showed that one with no quorum still has.

**Test.** The end of `test/commands/testdata/losses.txtar`.

**Cost.** They may wait 5 s for a region that cannot answer.

**Found by** an independent tester of the operator's tools, on real processes.
