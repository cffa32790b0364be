# 97. A shard took over twice under one epoch

**How it showed.** East took over from a dead West. One of its shards came back on disks from before that, was truly vouched for with `vouch disks`, took over again and wrote. It then went back once more, and was vouched for again.
It wrote under the same epoch as before, and gave out a `seq` again. The runbook's repeated `failover --confirm-down` made no difference.

**Cause.** A takeover's epochs follow from the shard's records and the directory's term, and both were the same.

**Fix.** The shard cannot remember the first time, so the directory does. The lease record notes a survivor's first `vouch disks` of each term, before any shard uses it (`lease/vouched_disks.go`). Only a replica that was open by then may take over
on that word. One that opened later waits, and an alarm asks for the failover to be repeated. That begins a new term (`vouchIsSpent` in `failover/takeover.go`), which is worth more epochs than the forgotten takeover added.

**Tests.** `TestNoEpochIsUsedAgainThoughAShardForgetsATakeoverTwice` and `TestARepeatedFailoverGivesANewTermToAShardThatForgotTheTakeover`, in `test/stories`.

**Cost.** A shard that restarts after a `vouch disks`, without its region's takeover, needs two commands in place of one. So may one that changes its leader, or whose directory does, between that word and its use.
The word now takes a commit in the directory. The lease record, a share and a bulletin have new fields, whose absence says that no word was given.

**What failed.** At first only a repeated order began a new term, and nothing made the operator repeat it.
Counting the vouches within a term is not enough: the second disks may be older than the first by some moves, so each vouch needs a whole term's margin.
A new term with no order would outrank a rival that was only cut off, and so [bring back its lower epochs](32-a-reseed-was-given-up-under-old-epochs.md).

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
