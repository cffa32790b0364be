# 2590. Bursts on a narrow network made leaders sick

It came with the fix of [2341](2341-one-sick-leader-stopped-its-shards.md), and was never released.

**How it showed.** Each node's card sent 20 Mbit/s. Ten writes of 50 kB came together every 1.6 s. Within 6 s `node_sick` named the leader, and then its successor. Leadership went round the cell in half a minute.

**Cause.** Late commits between prompt ones were taken for lost packets. Their size was allowed for at 4 MiB a second, and only while they were uncommitted, though the second follower and the other region are sent them afterwards.

**Fix.** A late commit counts only if it waited longer than the largest recent burst would take at 512 KiB a second. Lost packets leave less than that. With bursts of 0.5 and 2 MB on real processes, nobody was named and no leader changed in 40 s.

**Cost.** A leader that loses packets is found later, or not at all, while writes come in bursts. At first steady writes [excused it too](2593-a-busy-leader-that-loses-packets-can-stay.md). The rule for one that commits nothing for 3 s is unchanged.

**What is left.** Cards of under 12 Mbit/s, and bursts of large reads, can still do it. In the story the leader's heartbeats queue too, so it hands over as a slow one does, three times in 30 s.

**Test.** `TestBurstsThatFillANarrowNetworkMakeNobodySick`.

**Found by** a model, testing on real processes.
