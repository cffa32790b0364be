# 2102. A replaced replica files a write that was never committed

**How it showed.** Seed 2000000010 at `8634712e`. A leader that was cut off proposed a write, and a loss of power tore that record of its log. The shard went on with no loss, and was given another replica. When the node returned, the write came to the ledger with `outcome_unknown`, though no possible loss was listed.

**Cause.** A replica keeps the intact proposals of a damaged record until its group is known to have all that was acknowledged. It learns that by catching up in the same history (`rescued` in `replica/rescue.go`). One that has moved away never catches up, so it hands them over.

**Fix.** It names each write's history, term and index, and the leader leaves out those past the settled end of their term (`overruled`, level 5).

That was at first rejected: a rival history's Restart commits such an entry, and damage may hide that Restart. But a replica that catches up already drops its proposals by the lineage of their stretch of the log.
So a write is named on the same evidence and more: every stretch is of its history, and no intact entry begins another (`soleHistory`).

**A trap.** A batch from the other region may have the last copy of an acknowledged write, although its entry here was never committed. Our first version would have dropped it. Such writes are never named.

**Tests.** `TestAReplicaThatWasReplacedFilesNoWriteThatOnlyItProposed` and `TestAReplicaThatWasReplacedFilesTheOtherRegionsWrite`.

**Found by** the simulator, with a random seed.
