# 2463. A retry that was hidden, or stranded, met a guard

**How it showed.** These are three more forms of [2308](2308-a-replay-made-a-guard-true-again.md), all through a client's retry of "packed" over the other region's cancellation. Each restocked twice.

1. Somebody then put the order again with a memo, or another stranded put was forced. The retry was no longer the record's last put, so nothing looked at it.
2. A second takeover stranded the retry. Its replay was judged by what the retry had found, and marked nothing.
3. Before the upgrade was finished, the retry followed an earlier branch's replayed cancellation. That took no force.

**Cause.** A retry leaves no marks, and the first fix looked for it only among a record's last writers. Its exhaustive test had no retries.

**Fix.** The question is now also asked from the branch's side, which no later write can hide: a guard does not hold on what both its own branch and somebody since the fork have written.
The replay of a stranded retry counts as a retry. An earlier branch makes a retry doubtful, as it did an old replay.

**Cost.** Some items that were `written` are `guard`: a cancellation whose order was placed in its own branch, and put again by a client after the replay. The shop's figures in
[the decision](../decisions/a-replay-never-makes-a-guard-true.md) are unchanged, but in its contested histories 14% fewer cancellations can be replayed. [1570](1570-a-forced-write-meets-the-next-guard.md) has since narrowed that.

**A record that is only checked.** Such a commit has no undo of the record, so a plain stranded put of it was not known to be its branch's, and form 1 remained. The enumeration was then given
restocks under a check, before and after the cancellation. It found that form, and two that need no retry: the check held on the survivor's own cancellation, or on an earlier branch's replayed one.

From level 5 the entry says which write each such check found (`checked_seqs`). An older entry takes any earlier write of its branch for one of that record. And an earlier branch's replay counts as somebody else's write.
To list every plain put at filing would have slowed a rejoin of millions, and to search the branch would have been quadratic.

**Test.** `TestNoRetryLetsAnOrderBeRestockedTwice`, over every way to prepare and cancel, at levels 4 and 5. `TestNoOrderIsRestockedTwice` and `TestAHiddenRetryMeetsNoCheckOfALaterRestock`.

**Found by** a model, testing on real processes.
