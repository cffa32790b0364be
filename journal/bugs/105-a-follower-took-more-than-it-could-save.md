# 105. A follower took more than it could save, and stopped

Still open in part.

**How it showed.** In [the check of the promises](../../docs/promise-verdicts.md), one follower had a disk of 200 MiB, and a tenant wrote large documents in a cut. The node ran out of room while it saved a checkpoint, and exited.
It exited again at each start until it was given room. Its shards went on, and nothing was lost.

**Cause.** A follower [declined entries](49-requests-filled-the-disks.md) only once its disk had been *measured* as nearly full (`lacksRoomFor` in `replica/room.go`). That is done once a second, and until then it took any amount, which could be more than the room that was left.
The node that exited had not yet logged that its disk was nearly full.

**Fix.** It now always judges by its room less all that it has accepted since the last measurement. The page of bug 49 has the leader's part.

**Holes in that.** On a simulated disk whose room follows what is written, the follower still stopped. Its estimate left out four things, which it now counts: the old document that a write saves for its undo,
the messages that it has taken in the same turn, the entries that were logged and not applied when the disk was measured, and the stride by which its log grows. [Compactions](120-a-compaction-took-a-checkpoints-room.md) were a fifth.

**What is left.** What an entry leaves to save is known only once it is applied. A delete is a few bytes, and saves the whole document for its undo, and a checkpoint rewrites an unknown part of the index. A follower keeps
1/256 of its disk for those, or 16 MiB at most. If they need more, its node exits with a message that says so, until it is given room. Nothing is lost, and its shards go on.
A larger margin only moves the limit, since a follower that catches up takes any number of deletes at once. A fix needs a checkpoint that can wait for room, and has not been built.
`TestAFollowerWithLittleRoomOutlivesDeletesOfLargeRecords` is expected to fail.

**Tests.** `TestAFollowerThatIsNotYetFullTakesNoMoreThanItCanSave` and `TestAFollowerWhoseDiskFillsByWritesStaysUp`, in `internal/core`.

**Cost.** That figure errs on the low side, so a follower with little room may fall behind in a burst that would have fitted, until its next measurement.
