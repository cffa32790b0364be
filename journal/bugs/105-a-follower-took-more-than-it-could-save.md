# 105. A follower took more than it could save, and stopped

**How it showed.** In [the check of the promises](../../docs/promise-verdicts.md), one follower had a disk of 200 MiB, and a tenant wrote large documents in a cut. The node ran out of room while it saved a checkpoint, and exited.
It exited again at each start until it was given room. Its shards went on, and nothing was lost.

**Cause.** A follower [declined entries](49-requests-filled-the-disks.md) only once its disk had been *measured* as nearly full (`lacksRoomFor` in `replica/room.go`). That is done once a second, and until then it took any amount, which could be more than the room that was left.
The node that exited had not yet logged that its disk was nearly full.

**Fix.** It now always judges by its room less all that it has accepted since the last measurement. The page of bug 49 has the leader's part.

**Test.** `TestAFollowerThatIsNotYetFullTakesNoMoreThanItCanSave`, in `internal/core`.

**Cost.** That figure errs on the low side, so a follower with little room may fall behind in a burst that would have fitted, until its next measurement.
