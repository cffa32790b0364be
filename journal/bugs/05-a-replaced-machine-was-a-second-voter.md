# 05. A machine that was replaced under its name was a second voter

**How it showed.** A machine hung, and its node was started on another with an empty disk. The first woke. In a partition each side then had a majority, both acknowledged `seq` 1, and one write vanished.

**Cause.** A peer was whichever process had last sent a heartbeat under its name.

**Fix.** That of [bug 3](03-a-former-folder-passed-for-current.md). The replacement counts only once the other voters have recorded its disk, and they never hear an earlier one again. A process that learns that it was replaced by one that still runs exits, and says why.
If it is started again it is an old disk. It is not heard until the other machine has been silent for 2 s, and then compares logs with every voter before it counts.

**Test.** `TestAMachineThatWasReplacedIsNoSecondVoter`, in `test/stories`.

**Cost.** A node that moves to another address is heard no sooner than 2 s after it was last heard at the old one.

**A hole in that fix.** One garbled heartbeat could raise a peer's record of a healthy node, which then exited (`FuzzMangledMessages`). A process now exits only when a peer refuses it and says that it hears another process under that name.

**Found by** an independent review of `cd3f5b49`.
