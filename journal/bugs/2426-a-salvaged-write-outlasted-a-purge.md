# 2426. A deleted tenant's salvaged write outlasted the purge

**How it showed.** In the kept seed 130601810743, a Raft log in West still had a deleted tenant's document 90 s after every fault had ended. 0.4.0 has the same code, and a change of timing brought it out.

**Cause.** After the purge, a second set of East's machines rejoined by a re-seed, and handed over writes that West already knew. They passed through the Raft log whole. Only an item that is filed and then erased asked for another purge, so they stayed until the node's own purge of its log, up to twelve hours later.

**Fix.** From level 5, a salvage with any write under a deleted tenant's name begins another purge of the logs and files.

**Cost.** Such a re-seed shortens its shard's retention once, as a deletion does. A deletion that has said `purged` goes on saying so meanwhile.

**Tests.** The seed, and `TestAWriteThatIsSalvagedAfterItsTenantsPurgeIsPurgedToo`, which has a planted bug.

**Found by** the simulator.
