# 2310. A word left out a running node

**How it showed.** Two nodes acknowledged a write in a cut. One's disk then hung, and the other two machines rebooted, one on an older disk. `recover --yes` succeeded, and six of six writes were `lost`. Seed 2600330173 had shown the same, and the simulator's operator had been taught to give no word while a disk hung.

**Cause.** A node hears a neighbour that has rebooted only once it has recorded that neighbour's new disk. On a hung disk it cannot, so the two are never *up* for each other, though its heartbeats arrive. A word for the disks covered every voter that was not up.

**Fix.** Neither that word nor `vouch-after` covers a voter from which any heartbeat has come in the last second. Proof still does, so one hung disk alone stops nothing. The status lists `node_needed`, and says to mend the node or stop it. `recover` also asks each node, and gives no such word if one answers that its neighbours cannot hear. The simulator's `hasStalledDisk` is gone, and the seed is kept.

**Cost.** The region waits until the disk answers or the node is stopped. A node that is *started* on a hung disk says nothing at all, and cannot be told from a dead one. A word that leaves it out is false, and `recover` asks about that.

**Test.** `TestNoWordLeavesOutANodeThatRuns`, `TestRecoverGoesOnOnceAStuckNodeIsStopped`, `TestNoWordIsGivenForANodeThatOnlyItsNeighboursCannotHear`.

**Found by** the simulator, and then a model, testing on real processes.
