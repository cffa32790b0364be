# 1662. A silent region stalled the Go client

**How it showed.** A region's death put the generator 240 to 410 ms behind.

**Cause.** Calls pile up for 0.3 s at a node that has fallen silent. The client [went through them all in every tick](1661-a-backlog-stalled-the-client.md), under the lock that new calls need.
It then took them back, and gave each a timer of 2 to 6 ms. Each timer starts a goroutine, so the program's own goroutines queued behind tens of thousands.

**Fix.** That of 1661, and calls that are due in the same millisecond share a timer.

**Test.** `TestPausedCallsShareTimersAndEachIsDispatchedOnce` in `client`.

**Measured** on four crowded cores, at 100,000 reads a second, by freezing East. The generator's delay at p99 was 45, 54, 82 and 36 ms with the first fix, and 13 and 12 ms with both, which is what it had with no fault.
With `af4c072f` it was 664 ms in one run, which was 467 ms late beforehand. A kill, which closes the connections, showed no stall at 60,000 reads a second. We did not repeat the run that first showed it.
