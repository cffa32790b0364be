# 398. Two regions' lapses had one id

**How it showed.** Each region had taken a new history of the other's while it had no lease. Of each shard, only one region's log was listed as a possible loss.

**Cause.** The id was the exclusive or of the two directories' histories, which is the same on both sides. So the two records merged.

**Fix.** The id depends on which history is the region's own (`noteLapse` in `lease/lapse.go`).

**Test.** `TestTwoRegionsThatMeetAfterLapsesListTwoLosses`.

**What was left.** Such a loss could be listed late. A leader takes it for covered by a loss that has no end yet. If a slower calendar then dates that one, the next leader lists it after all.
That is why the seed fails: it came between the checker's readings of the two regions, which agreed just afterwards.
Meanwhile the first loss names the same log and tenants, and raises the alarm. Only its times are wrong, and the manual says that those are as good as the calendars. So this breaks no promise.

**Second fix.** A leader ends a loss no earlier than the lapse that its directory has dated (`dated` in `mirror/losses.go`). So the window includes the lapse, and no later leader lists that again. It needs no level, since only the time that a leader proposes is different. A directory's calendar that is ahead now lengthens the window too. The test is `TestALapseIsNotListedLateBecauseASlowCalendarDatedTheLossThatCoveredIt`, with a planted bug.

**Found by** reading the lists of seed 3075001237, on a branch that splits shards.
