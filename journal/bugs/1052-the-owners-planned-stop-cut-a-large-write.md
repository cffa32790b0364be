# 1052. The owner's planned stop left a large forwarded write unknown

**How it showed.** West forwarded a `both` commit of 3.7 MB over 6 Mbit/s. The East node that had committed it got
SIGTERM and exited after 8 s. The client got 503, with an unknown outcome.

**Cause.** The longer wait of [781](781-a-planned-stop-cut-a-large-write.md) counted only writes from the node's own
clients. And a handover in either region sends the entry again from its start, for which the write has no time.

**Fix.** The router counts large writes from every source. A node that stops keeps its lead until it has answered the
large `both` writes that it has, and starts no more (`router/drain.go`).

**Cost.** The handover can begin up to 20 s later. A large `both` write that comes meanwhile waits up to 3 s, and may
be refused as `unavailable`, with nothing applied. A stop still takes 40 s at most.

**Test.** `TestAPlannedStopOfEitherLeaderLeavesNoLargeForwardedWriteInDoubt` and
`TestALeaderThatIsAboutToStopStartsNoLargeWriteForBothRegions`.

**Found by** an independent test on real processes, made by a model.
