# 153. An older quota outlived a later one that had returned

**How it showed.** East set a quota in a cut, and died. West took over, set another, and came back on old disks, so both regions went on with East's. When one of West's newer disks returned, its quota was dropped.

**Cause.** A returning disk's decision replaced only one that the disk had known. West had never been sent East's, so that was taken for a change made since the loss.

**Fix.** A decision records the last epoch bump in its log. A loss of disks brings a bump, so a decision with none after the takeover's fork offset is from before the loss, and gives way (`wasCutOff` in `shard/lost_decisions.go`). The same goes for a home.
Counts of bumps would not do, since the lost history and the one in force count their own.

**Test.** `TestALostQuotaReplacesOneThatItsTakeoverHadCutOff` in `test/stories`.

**Cost.** One more field in each decision.

**A hole in that fix.** If the cut caught a bump of the deposed region's own, before it decided, its decision still stood. That bump lies just where the loss's would, and may have the same count.
To let the decision give way in doubt would undo a quota that was set after the loss. Dates cannot settle it, since no calendar is trusted.

So such a decision is no longer made. A shard refuses a quota, and a change of home waits, until the other region has its last bump (`awaitsBump`). A shard that has taken over need not wait.
That costs a round trip after a bump, or the whole of a cut that catches one. Writes go on meanwhile.
The tests are `TestALostQuotaReplacesOneThatWasCutOffAfterAnEpochBump`, `TestSettingsWaitForAnEpochBumpOnlyUntilTheHealOrATakeover` and `TestAHomeIsNotDecidedUntilTheOtherRegionHasTheEpochBump`.

**A bump that was forgotten.** West might acknowledge East's bump, forget it, and take over on those older disks. If West then set a quota and lost those disks too, East's older quota outlived it.
The logs were the same as if East had decided after the loss. But counts of bumps [now come from the date of a recovery](../decisions/generations-from-a-date.md), and are never used twice.
So of two decisions the one of the higher generation stands (`compareGenerations`), and the rules above decide only within one. `TestALostQuotaReplacesOneThatWasCutOffAfterAForgottenEpochBump` shows it.
After a recovery with a wrong date or none the order can be wrong, which is [the limit of bug 33](33-a-failover-asked-for-a-false-vouch.md), and has the same alarm.

**Found by** an independent tester of the promises, on real processes.
