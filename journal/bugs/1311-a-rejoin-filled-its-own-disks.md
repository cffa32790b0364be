# 1311. A rejoin filled its own disks, and never ended

**How it showed.** A cut took three quarters of East's disks, and refused nothing. East was taken over. Its rejoin filled the disks to the last byte, where no checkpoint could free them.

**Cause.** A rejoin copies the backlog into the ledger. Nothing kept room for that, all shards did it at once, and no step looked at the room.

**Fix.** A node [reserves the room](../decisions/one-account-of-room.md) as the backlog grows. A step undoes only what fits, and on tight disks each shard frees its backlog before the next begins.

**Tests.** `TestARejoinFitsAfterACutHasTakenAllTheRoomThatItMay`, `TestARejoinWaitsForRoomThatOtherFilesHaveTaken` and the simulator's `TestSmallDisks`.

**Found by** an independent test of small disks, made by a model.
