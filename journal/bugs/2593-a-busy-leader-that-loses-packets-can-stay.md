# 2593. A busy leader that loses packets can stay

**Partly fixed.**

**How it showed.** A leader lost 8 or 10% of the packets that it sent, while 800 kB of writes were offered each second. In 3 of 5 runs it still led after 30 s, with no alarm, and up to half of the writes failed. 0.4.0 keeps such a leader too.

**Cause.** There are two. The fix of [2590](2590-bursts-on-a-narrow-network-made-leaders-sick.md) excused a late commit by all the bytes under way, and those pile up during the very wait.
And once TCP carries less than is offered, no answer is prompt. The judge takes that for a queue, and [counts only 750 ms of it](../decisions/judging-a-leader-by-its-progress.md).

**Fix.** Only what was under way before a commit became late excuses it. Bursts on cards of 20 Mbit/s still name nobody.

**What is left.** The second cause. With the fix the leader went in 4 of 6 runs on real processes, three of them within 10 s. In the other two, 510 and 1,311 of about 3,300 writes failed.
By its timing alone such a leader looks like one with a full card, and to count every late answer [changed healthy leaders](../decisions/judging-a-leader-by-its-progress.md). The kernel's count of packets that were sent again might tell them apart. That was not tried.

**Test.** `TestWhatPilesUpBehindALateCommitDoesNotExcuseIt`, and `TestALeaderWhoseConnectionsCarryLessThanIsOfferedGivesWay`, which is marked.

**Found by** a model, testing on real processes.
