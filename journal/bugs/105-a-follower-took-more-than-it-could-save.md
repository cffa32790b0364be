# 105. A follower takes more than it can save, and stops

Still open.

**How it showed.** In [the check of the promises](../../docs/promise-verdicts.md), one follower had a disk of 200 MiB, and a tenant wrote large documents in a cut. The node ran out of room while it saved a checkpoint, and exited.
It exited again at each start until it was given room. Its shards went on, and nothing was lost.

**Cause.** A follower [declines entries](49-requests-filled-the-disks.md) only once its disk has been *measured* as nearly full (`lacksRoomFor` in `replica/room.go`). That is done once a second, and until then it takes any amount, which can be more than the room that is left.
The node that exited had not yet logged that its disk was nearly full.

**Test.** `TestAFollowerThatIsNotYetFullTakesNoMoreThanItCanSave`, in `internal/core`, is expected to fail.
