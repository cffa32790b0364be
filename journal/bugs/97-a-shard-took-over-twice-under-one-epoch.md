# 97. A shard took over twice under one epoch

Still open in part.

**How it showed.** East took over from a dead West. One of its shards came back on disks from before that, was truly vouched for with `vouch disks`, took over again and wrote. It then went back once more, and was vouched for again.
It wrote under the same epoch as before, and gave out a `seq` again. The runbook's repeated `failover --confirm-down` made no difference.

**Cause.** A takeover's epochs follow from the shard's records and the directory's term, and both were the same. A repeated order began a new term only for a shard that remembered the takeover.

**Fix.** Once every shard has carried a takeover out, a repeated order begins a new term for any shard that waits (`mayHaveForgottenItsWrites` in `failover/takeover.go`). So the runbook's steps now raise the epochs.
`TestARepeatedFailoverGivesANewTermToAShardThatForgotTheTakeover` shows it, in `internal/core`.

**What is still open.** Nothing makes the operator repeat the order, and it begins no term while some other shard has yet to take over. A possible loss is listed each time, and its alarm says that epochs may have been used again.
`TestNoEpochIsUsedAgainThoughAShardForgetsATakeoverTwice` is expected to fail.

**What we considered.** Counting the vouches within a term is not enough: the second disks may be older than the first by some moves, so each vouch needs a whole term's margin.
A new term with no order would outrank a rival that was only cut off, and so [bring back its lower epochs](32-a-reseed-was-given-up-under-old-epochs.md).
What should work is for the lease record to say that disks were vouched for in this term, and for a replica that opened after that to wait for a new order. That is not built.
