# 1304. A conflict misled a reconciler

**How it showed.** An order that only waited for a stranded delivery said `guard`, for which the runbook advises a discard. An item whose `if` failed, or whose record was gone, said `written` and advised a force that was then refused. So did one that was past its quota, or too large.

**Cause.** The conflict was the first reason that the judge found, on the records as they were then.

**Fix.** A listing rehearses the forced replay, now and after the earlier items (`shard/forecast.go`). The refusal of a plain replay advises force only if that would do. See [the decision](../decisions/the-ledger-says-what-will-happen.md).

**Test.** `TestAConflictSaysWhatForceWouldMeetInItsTurn` and `TestRandomLedgersSayWhatTheirReplaysWillDo`. The checker forces every final ledger on a model of its own (`test/history/guards.go`).

**Found by** a trial as a new user and a test of the console, both made by a model.
