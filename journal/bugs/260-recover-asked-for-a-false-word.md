# 260. `homeport recover` asked for a false word

**How it showed.** East was restored from snapshots at other addresses, with the link up. The plan assumed that East's disks were current, and could only be taken whole.

**Why.** A directory that has moved lists `lease_lapsed`, for which the planner always offered `vouch region`.

**The fix.** Regions that reach each other are first given the words that are true of old disks too, and the region that the other calls a rival is asked about its former machines.

**The test.** `TestARegionThatWasRestoredElsewhereIsRecoveredOnTrueWords`.
