# 2614. A fork undoes writes that both regions had

**Open.** No design avoids it.

**How it shows.** After `recover --keep`, a `both` write of the other side is in the ledger, and not in force.

**Why it stays.** Both regions have a put of `seat`, if it is absent. Both then go back to older disks and are recovered, and both have another put of `seat`, if it is absent. One region's former disks return.
Each write was acknowledged by both regions, and no order has both. So one must be undone, whichever side is kept, and the ledger has it.

Only a region that never went on from old disks would avoid that, and it would wait for ever if the former ones were gone. That choice is the operator's, in the first `recover`.
To merge the writes that do not conflict is what `homeport stranded replay` does, on an operator's word.

The checker's `forkChosenAgainst` therefore stays. It demands that the write is in the ledger.

**Test.** `TestAWriteThatBothRegionsHadStaysInForceWhicheverSideIsKept`, marked.

**Found by** the simulator, with seed 3601310025.
