# 132. A dry run of a failover ended the wait for a machine

**How it showed.** In a cut, two of East's processes were down, and one returned and [waited for the other](124-processes-that-return-apart-count-as-a-loss.md). An operator asked for a dry run of a failover. East then listed possible losses, and stayed fenced after the second process was back.

**Cause.** Every request for a failover told the replicas to stop waiting, before anyone had judged it. So did one that was then refused.

**Fix.** No failover does (`hurries` in `router/words.go`). None needs to: a region that has taken over waits no longer, and a directory that gave up waiting would refuse the order until `vouch disks`, which ends the wait itself.

**Test.** `TestAFailoverThatIsNotCarriedOutEndsNoWaitForAMachine`, in `test/stories`.

**Cost.** While the directory waits so, a failover and its dry run get no answer but `unavailable`. The status names the missing node and `vouch disks`.

**Found by** an independent tester of the core, on real processes.
