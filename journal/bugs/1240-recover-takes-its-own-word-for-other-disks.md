# 1240. `recover` takes the effect of its own word for a change of disks

**How it showed.** East's original machines returned after copies had run in their place, and West came back empty. `homeport recover` declared the former machines off, and then stopped with "some nodes have restarted on other disks since the plan was shown". No node had. Promise A20 says that one run is enough. No check found a loss or a wrong answer.

**Cause.** A directory that has been retired begins a new history once it is given that word (`keeper.mustBeginHistory`). `Run.noteHistories` took any new history for other disks.

**Fix.** A status with shards lists a number that each reporting process drew as it started. The run follows a new history if it has given a word, and has seen no process but those that ran at the question (`recovery/consent.go`). No node can then be on other disks.

**Rejected.** To accept any new history after a word would repeat it for disks that really have changed. To go by the disks' IDs alone would miss originals that were left for copies and returned to while the operator read the plan, since they keep their IDs.

**What remains.** If any process starts during the run, or one of 0.3.0 reports, a new history still stops it, as before.

**Tests.** `TestOneRecoverIsEnoughForOriginalsThatWereRetired`, and `TestAHistoryThatAWordBeganIsFollowedOnlyOnTheSameProcesses`.

**Found by** three stories, once they [allowed only one run](../findings/strict-checks-of-waits.md#one-run-of-recover).
