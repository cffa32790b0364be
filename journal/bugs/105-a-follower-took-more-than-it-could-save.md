# 105. A follower took more than it could save, and stopped

**How it showed.** In [the check of the promises](../../test/promises/verdicts.md), one follower had a disk of 200 MiB, and a tenant wrote large documents in a cut. The node ran out of room while it saved a checkpoint, and exited.
It exited again at each start until it was given room. Its shards went on, and nothing was lost.

**Cause.** A follower [declined entries](49-requests-filled-the-disks.md) only once its disk had been *measured* as nearly full (`lacksRoomFor` in `replica/room.go`). That is done once a second, and until then it took any amount, which could be more than the room that was left.
The node that exited had not yet logged that its disk was nearly full.

**Fix.** It now always judges by its room less all that it has accepted since the last measurement. The page of bug 49 has the leader's part.

**Holes in that.** On a simulated disk whose room follows what is written, the follower still stopped. Its estimate left out four things, which it now counts: the old document that a write saves for its undo,
the messages that it has taken in the same turn, the entries that were logged and not applied when the disk was measured, and the stride by which its log grows. [Compactions](120-a-compaction-took-a-checkpoints-room.md) were a fifth.

Tiny records were a sixth, and [labels](13-a-returning-replica-was-erased-with-its-unsent-writes.md) made it worse. One lies in a page with its key twice over, and every page is written twice, so it takes some eight times its bytes in the log and not three.
The store now counts what each unsaved key will take on the disk (`Store.Extra`), and a follower that others can spare expects new entries to swell as the last ones did (`TestAFollowerWhoseDiskFillsWithTinyRecordsStaysUp`).
It counts a label for every key, so writes are refused a little sooner than they need be.

**No estimate is enough.** What an entry leaves to save is known only once it is applied. A delete is a few bytes, and saves the whole document for its undo, and a checkpoint rewrites an unknown part of the index.
A larger margin only moves the limit, since a follower that catches up takes any number of deletes at once. So a checkpoint that finds no room no longer ends the process. It removes what it wrote, and is tried again every 5 s
(`noteRoom` in `replica/checkpoint.go`). What it was to save stays in memory and in the Raft log, and counts against the node's room and memory, so the replica soon takes and applies no more. The disk counts as full meanwhile, with its alarm.
At first only a measurement ended that, so a disk that cannot be measured stayed full until its node restarted.

We did not refuse a checkpoint beforehand by an estimate of its size. That could hold back one that fits, and that would have freed the disk. A Raft log that finds no room still ends the process, as [the runbook](../../docs/runbooks/disk-filling.md) says.

**Tests.** `TestAFollowerThatIsNotYetFullTakesNoMoreThanItCanSave`, and those of `test/stories/budgets/compaction_room_test.go`. The ones that show an estimate now also demand that no checkpoint has waited.
`TestAFullDiskLosesNothing` demanded the exit at each write of a checkpoint. It now demands the wait there, and both kills the node in it and lets the checkpoint end.
The tests that fill real disks at once went on when a node had exited. They now also do so when its checkpoint waits, and kill it.

**Cost.** The estimate errs on the low side, so a follower with little room may fall behind in a burst that would have fitted, until its next measurement. Each try of a checkpoint that waits fills the disk for a moment.

**Found by** an independent reader's check of the promises, on real processes.
