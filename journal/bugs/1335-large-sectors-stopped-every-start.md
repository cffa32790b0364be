# 1335. Large sectors stopped every start

**How it showed.** On a disk with sectors of 16 KiB, a node ended at its start with "invalid argument".

**Cause.** The Raft log is written directly, in blocks of 4 KiB. The file opened, and its first write was refused.

**Fix.** The alignment is asked of `statx`, as reads do. If it is over 4 KiB, the log is written through the kernel's cache. Larger
direct blocks were not tried: each round would write four times as much.

**Test.** `TestADiskWithLargerSectorsGetsNoDirectWrites`. A real disk of that kind needs root, so it was tried by hand, with XFS on a loop device.

**Found by** situations from other systems' public reports, tried by a model.
