# 976. A last attempt hid the cause of a refusal

**How it showed.** With a founder down, `homeport init` now and then said only that the request could not be started in time. The script `init` failed in about one run in twenty on crowded cores.

**Cause.** The client retried until its deadline, and reported its last refusal. An attempt with little time left expires at the node before the node has found the cause again.

**Fix.** Such a refusal does not replace an earlier `unavailable` (`refused` in `client/retry.go`).

**Cost.** None.

**Test.** `TestAnAttemptThatRanOutOfTimeHidesNoCause`.

**Found by** repeating the project's own tests.
