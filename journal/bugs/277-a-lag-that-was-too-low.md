# 277. A lag that was too low

**How it showed.** After nodes were killed and disks had failed, West reported a lag of 79 ms, though it lacked a write that East had acknowledged 90 s before.

**Cause.** The simulator's operator, who is meant to say only what is true, gave a false word.

1. east-0 and east-2 acknowledged a write, which did not cross the link. Damage then took it from east-0's log.
2. While east-2 was down, the operator said that no later disk would come back. East went on without the write.
3. West caught up with that log, so its lag was right. It listed a possible loss, and the write's token said `lost`. East-2 put the write in the ledger 4 s later.

The simulator took that word for harmless unless a disk had been swapped. The warning of `homeport recover` likewise named only old and empty disks.

**Fix.** The warning names damaged disks too. The simulator withholds the word while a node is absent, a node's files have been ruined, and an acknowledged write has not crossed. The check of lag is as it was.

**Test.** `TestADamagedLogDoesNotStandInForAnAbsentNode`, which the nodes passed before too: without the word East waits, and West's lag grows. With it, the loss is listed, and the write reaches the ledger.

**Found by** the simulator: seed 61081000012.
