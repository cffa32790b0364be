# 81. Reads that were stuck took every slot of a busy node

**How it showed.** While a disk hung and the node's processors were busy with other work, no request got a turn, an operator's included.

**The cause.** The gate adds slots while reads wait for the disk, and takes them away while no processor is idle. A read keeps its slot however long it takes, so the gate could shrink to fewer slots than stuck reads held.

**The fix.** There is always one slot more than there are reads that have held theirs for 0.1 s (`watch`, in `gate/gate.go`).

**The test.** `TestReadsThatAreStuckLeaveASlotThoughNoProcessorIsIdle`, in `internal/node/api/gate`.

**What it cost.** Nothing while reads are quick. A node that is so starved that reads take 0.1 s runs more of them at once, within the same bound on their memory.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
