# 2102. A replaced replica files a write that was never committed

**Open.** It loses nothing. The item is needless, and says truly that its outcome is unknown.

**How it shows.** Seed 2000000010 at `8634712e`. A leader that was cut off proposed a write, and a loss of power tore that record of its log. The shard went on with no loss, and was given another replica. When the node returned, the write came to the ledger with `outcome_unknown`, though no possible loss was listed.

**Cause.** A replica keeps the intact proposals of a damaged record until its group is known to have all that was acknowledged. It learns that by catching up in the same history (`rescued` in `replica/rescue.go`). One that has moved away never catches up, so it hands them over.

**Not fixed.** The leader could tell that the entry lies past the settled end of its term (`overruled`). But a rival history's Restart commits such an entry, and the damage may hide that Restart. So the fix would risk a lost write to spare a needless item.

**What to do.** Treat it as any write of unknown outcome. If its client has repeated it with its key, it is already `superseded`.

**Test.** `TestAReplicaThatWasReplacedFilesNoWriteThatOnlyItProposed`, marked.

**Found by** the simulator, with a random seed.
