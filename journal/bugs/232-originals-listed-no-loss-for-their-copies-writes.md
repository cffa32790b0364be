# 232. Originals listed no loss for what their copies had written

**How it showed.** West's machines were cut off, and West went on from copies of their disks. The copies were then lost, and so were East's disks. The originals were recovered.
The copies' writes were gone, and their tokens said `lost`, but no possible loss was listed for West's log.

**Cause.** A shard that had run all along only had to meet its peer shard again. An empty peer cannot tell it that it had a successor. Only the directory knew, from the witness.

**Open.** It needs both regions to lose the disks that had those writes.

**A fix that was tried.** When a directory begins a history because it was retired, each of its shards begins one too. That is the commit "lease: the shards of a directory that finds itself retired begin a history".
It mended the seed and the test, but was reverted. It moved the timing of `TestADirectoryThatForgotAReplacementMakesNoSecondWriter`, in which East then got no lease after its `vouch region`, and West listed other waits.
Nobody wrote, and the cause of that was not found. The fix was also partial: only the directory's leader knew why the history had begun, and only if the witness or the other region had told it.

**Test.** `TestOriginalsListTheLossOfWhatTheirCopiesWrote`, which is expected to fail.

**Found by** the simulator's copies: seed 3000023210.
