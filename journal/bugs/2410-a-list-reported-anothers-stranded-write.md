# 2410. A list reported another's stranded write

**How it showed.** A buyer whose only write was in both regions paged through a catalogue during a takeover. In all three clients the list ended as `stranded`, which the manual defines as the caller's own write.

**Cause.** A later page is read with the token of the page before, which names the tenant's last write, whoever made it. Its refusal was passed on as it came.

**Fix.** The client then asks about its own writes. It reports those if any is undone, and otherwise `trimmed`, which already means that a list must begin again. The node does the same for a snapshot.

**Cost.** One more request at the end of such a list. `TestRecordsJoinsNoPagesOfTwoHistories` demanded `stranded` of a client whose write was in force, and demands `trimmed` instead.

**Test.** `TestAFailoverIsReportedOnceAndOnlyToThoseWhoseWritesItUndid`, in `test/clients`.

**Found by** a model, testing on real processes.
