# 1560. Lag left out what former machines wrote

**How it showed.** Seed 153677100196. In a cut, two of East's nodes were started again on empty disks, while the first ones ran on
and kept their lease through the witness. After the heal West reported a lag of 0.09 s, for the seconds in which the first
ones still acknowledged writes.

**Cause.** A shard took lag probes from whichever peer shard it followed. The successors' log was idle, so it was soon reached.

**Fix.** A probe counts only once no other founding of that region can hold a lease (`peerSpeaksAlone`), which is the rule that a
re-seed already waits for. Until then lag grows from the last probe that counted.

**A wrong guess.** Reporting `lag_unknown` while the directory says that a predecessor lingers. The shards meet the successors before the
directory does, so the story still failed.

**Test.** `TestLagCoversWhatFormerMachinesStillWrite`.

**Found by** the simulator.
