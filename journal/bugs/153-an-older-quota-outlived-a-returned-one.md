# 153. An older quota outlived a later one that had returned

**How it showed.** East set a quota in a cut, and died. West took over, set another, and came back on old disks, so both regions went on with East's. When one of West's newer disks returned, its quota was dropped.

**Cause.** A returning disk's decision replaced only one that the disk had known. West had never been sent East's, so that was taken for a change made since the loss.

**Fix.** A decision records the last epoch bump in its log. A loss of disks brings a bump, so a decision with none after the takeover's fork offset is from before the loss, and gives way (`wasCutOff` in `shard/lost_decisions.go`). The same goes for a home.
Counts of bumps would not do, since the lost history and the one in force count their own.

**Test.** `TestALostQuotaReplacesOneThatItsTakeoverHadCutOff` in `internal/core`.

**Cost.** One more field in each decision.

**A hole in that fix.** If the cut caught a bump of the deposed region's own, before it decided, its decision still stood. That bump lies just where the loss's would, and may have the same count.
To let the decision give way in doubt would undo a quota that was set after the loss. Dates cannot settle it, since no calendar is trusted.

So such a decision is no longer made. A shard refuses a quota, and a change of home waits, until the other region has its last bump (`awaitsBump`). A shard that has taken over need not wait.
That costs a round trip after a bump, or the whole of a cut that catches one. Writes go on meanwhile.
The tests are `TestALostQuotaReplacesOneThatWasCutOffAfterAnEpochBump`, `TestSettingsWaitForAnEpochBumpOnlyUntilTheHealOrATakeover` and `TestAHomeIsNotDecidedUntilTheOtherRegionHasTheEpochBump`.

**Still open.** West may acknowledge East's bump, forget it, and take over on those older disks. East had no reason to wait, and its bump again lies where the loss's would.
If West then sets a quota and loses those disks too, East's older quota outlives it. The logs are the same as if East had decided after the loss, so neither answer is safe.
The takeover needs `vouch disks`, and a possible loss is listed. `TestALostQuotaReplacesOneThatWasCutOffAfterAForgottenEpochBump` is marked.

**Found by** an independent tester of the promises, on real processes.
