# 232. Originals listed no loss for what their copies had written

**How it showed.** West's machines were cut off, and West went on from copies of their disks. The copies were then lost, and so were East's disks. The originals were recovered.
The copies' writes were gone, and their tokens said `lost`, but no possible loss was listed for West's log.

**Cause.** A shard that had run all along only had to meet its peer shard again. An empty peer cannot tell it that it had a successor. Only the directory knew, from the witness.

**Fix.** A time without a lease stays in doubt until the other region answers in the history that it had then. If the directory takes a new history of the other
region's first, each shard lists a possible loss, unless it has listed one that reaches as far (`lease/lapse.go`). That needs no witness, and it is in the lease record, so it outlives a leader.
It costs a false entry in `homeport losses` when a region has no lease just as the other returns from a power loss.

**A fix that lost** (32f2f6b7). When a directory began a history because it was retired, each of its shards began one too. That mended the seed and the first test. But only the directory's leader knew why the
history had begun, and only if the witness had told it. It also stalled `TestADirectoryThatForgotAReplacementMakesNoSecondWriter`, for a reason that was not found.
The wrong guess was that the originals must *learn* of their copies. It is enough that they cannot rule them out.

**Tests.** `TestOriginalsListTheLossOfWhatTheirCopiesWrote`, and the two beside it: with a witness that forgot, and after a takeover on a word.

**Found by** the simulator's copies: seed 3000023210.
