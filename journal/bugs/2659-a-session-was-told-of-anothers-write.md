# 2659. A session was told of another's write

**How it showed.** A session was told that its write was stranded. After a second takeover it was told so again, though it had written nothing since.

**Cause.** It keeps the refusal's token in place of its own, for its earlier writes. That token names the tenant's last write, whoever made it.

**Fix.** Such a token is marked, and any later write of the session's takes its place. When it is stranded, the clients replace it again and read on, since the writes that it stands for are in both regions. `lost` is still reported.

The node could give the fork's own place instead, but a token does not say under which epoch and seq that sorts.

We first took every token with no span for one. That hid a stranded order behind [the token of an index](2654-a-client-queried-the-index-that-it-had-deleted.md) which a survivor had defined, as a model tester found.

**Cost.** None.

**Test.** `TestASecondTakeoverIsNotReportedForTheTokenThatReplacedAStrandedOne`, for Python and TypeScript. The Go client has the same rule.

**Found by** a model, testing on real processes.
