# 2424. A region whose disks hung fenced the healthy one

**How it showed.** The witness was down, two of East's disks hung, and West wrote on. When the witness was started again, West was `fenced` too, and took nothing over. The fix of [2343](2343-failing-disks-held-up-a-drain-and-a-takeover.md) had brought this, and it was never released.

**Cause.** East fell silent as soon as the witness answered its own pings. But a new boot of the witness grants nothing until both directories have registered it, which East could not. A cut between West and the witness did the same.

**Fix.** A region falls silent only while the other's asks show new answers from a boot that both have registered. Those asks already carried the witness's stamp.

**Cost.** If the witness dies while a region is silent, the other may lose its lease for a moment, until that silence ends 2 s later.

**Test.** `TestARegionThatCanCommitNothingStillGrantsALeaseThatTheWitnessCannot`.

**Found by** a model, testing on real processes.
