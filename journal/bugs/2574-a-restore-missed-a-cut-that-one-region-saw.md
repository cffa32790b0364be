# 2574. A restore missed a cut that only one region had seen

**How it showed.** `TestTheToolsFindEachObstacleBeforeTheyWrite` failed once on a busy machine. East had seen the cut. The restore changed the records all the same, and then could not define an index.

**Cause.** It asked West first, which had yet to notice, and took that for the answer.

**Fix.** It asks both regions, and the link is down if either says so (`linkState` in `archive/circumstances.go`).

**Cost.** One more request for the status at the beginning and at the end.

**Test.** That one.

**Found by** a model, testing on real processes.
