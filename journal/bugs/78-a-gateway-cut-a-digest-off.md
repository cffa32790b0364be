# 78. A gateway cut a digest off after 10 s

**How it showed.** By reading. A node gives a digest ten minutes, since it reads every record. Through a gateway, one that took over 10 s was always `unavailable`.

**Cause.** A gateway gave every request the time for which it retries.

**Fix.** It still starts no attempt at a digest after 10 s, and waits for one that has started as long as a node would (`gateway/upstream.go`).

The Go client had the same fault, at 30 s, if its context had no deadline. So had `homeport verify`, which uses it. It now waits as long too (`client/call.go`).

**Test.** `TestADigestIsWaitedForAsLongAsAtANodeAndRetriedNoLongerThanTheRest` checks the two limits, and `TestADigestIsWaitedForAsLongAsANodeMayTake` the client's. No test has a store large enough to take 10 s.

**Cost.** None.

**Found by** a developer, in reading the code.
