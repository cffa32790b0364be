# 2412. One failover was reported again and again

**How it showed.** The read after a `StrandedError` should show what survived. It raised again if the region had restarted between two of the session's writes, or if the first error came from a list's later page.

**Cause.** A restart begins a new span, so the session has two tokens, and a read stopped at the first that was undone. A later page was read past the session, which kept its token.

**Fix.** Before any of the three clients reports an undone write, it asks about its other tokens, and drops those that are undone too. One that cannot be asked about is kept, and may be reported later.

**Cost.** One more request for each other token. The script of `TestAHigherSeqStandsOnlyForItsOwnSpan` has gained that request.

**Test.** `TestAFailoverIsReportedOnceAndOnlyToThoseWhoseWritesItUndid`, in `test/clients`.

**Not changed.** A session still gets its one `StrandedError` if the write was replayed before its next read. Its token also stands for its earlier writes, which may not have been replayed, and a replay may give other results.
Only the ledger can say that all is back. The guide says that the next read shows replays too.

**Found by** a model, testing on real processes.
