# 1240. `recover` takes the effect of its own word for a change of disks

**Open.**

**How it showed.** East's original machines returned after copies had run in their place, and West came back empty. `homeport recover` declared the former machines off, and then stopped with "some nodes have restarted on other disks since the plan was shown". No node had. Promise A20 says that one run is enough. No check found a loss or a wrong answer.

**Cause.** A directory that has been retired begins a new history once it is given that word (`keeper.mustBeginHistory`). `Run.noteHistories` takes any new history for other disks.

**What ends it.** Run the command again.

**No fix was tried.** The status does not say why a history began, and to accept any new one after that word would repeat a word for disks that really have changed. The status should name the history that a running directory has left by itself, so that the run can follow just that step.

**Test.** `TestOneRecoverIsEnoughForOriginalsThatWereRetired`, marked. `TestOriginalsListTheLossOfWhatTheirCopiesWrote` shows the way out.

**Found by** three stories, once they [allowed only one run](../findings/strict-checks-of-waits.md#one-run-of-recover).
