# 481. A lapse that is dated behind is not listed

**How it showed.** As [480](480-a-loss-dated-ahead-hid-a-later-one.md), but the earlier loss has the right date. The directory's leader has a calendar that is behind that date, and the shard's leader has not.

**Cause.** The directory dates the lapse, so the earlier loss seems to reach past it.

**Fix.** A cleared loss's dates cover nothing. But each new leader judges the last lapse again, so an ordinary power loss of both regions would then raise its alarm
once more after it had been cleared. So a leader that has seen an open loss stand for a lapse writes that lapse's id into it when it is cleared (`NamingLapse` in `shard/downtime.go`).

**Cost.** If the leader dies just then, the next one lists the lapse, and the operator clears that too.

**Tests.** `TestAClearedLossHidesNoLapseThatIsDatedBehind` failed before. `TestALapseIsNotListedOnceTheLossThatCoveredItIsCleared` fails without the id.
