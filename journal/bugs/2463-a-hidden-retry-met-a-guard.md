# 2463. A retry that was hidden, or stranded, met a guard

**How it showed.** These are three more forms of [2308](2308-a-replay-made-a-guard-true-again.md), all through a client's retry of "packed" over the other region's cancellation. Each restocked twice.

1. Somebody then put the order again with a memo, or another stranded put was forced. The retry was no longer the record's last put, so nothing looked at it.
2. A second takeover stranded the retry. Its replay was judged by what the retry had found, and marked nothing.
3. Before the upgrade was finished, the retry followed an earlier branch's replayed cancellation. That took no force.

**Cause.** A retry leaves no marks, and the first fix looked for it only among a record's last writers. Its exhaustive test had no retries.

**Fix.** The question is now also asked from the branch's side, which no later write can hide: a guard does not hold on what both its own branch and somebody since the fork have written.
The replay of a stranded retry counts as a retry. An earlier branch makes a retry doubtful, as it did an old replay.

**Cost.** Some items that were `written` are `guard`: a cancellation whose order was placed in its own branch, and put again by a client after the replay. The shop's figures in
[the decision](../decisions/a-replay-never-makes-a-guard-true.md) are unchanged, but in its contested histories 14% fewer cancellations can be replayed. The checker predicts no pass for a guard on such a record.

**What stands.** A commit that only *checks* a record has no undo of it, so a plain stranded put of that record is not known to be its branch's. Form 1 remains for such a check: `TestAHiddenRetryMeetsNoCheckOfALaterRestock` is expected to fail.
To close it, filing would have to list every plain put, which a rejoin of millions of them does without.

**Test.** `TestNoRetryLetsAnOrderBeRestockedTwice`, over every way to prepare and cancel, at levels 4 and 5.

**Found by** a model, testing on real processes.
