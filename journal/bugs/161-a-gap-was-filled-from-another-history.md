# 161. A gap was filled from another history

**How it showed.** A group went back to older disks, and used a Raft term again. A newer disk then returned, with a gap in its log and acknowledged writes of that term beyond it. The group filled the gap, its own Restart included.
The rival's writes then passed for the group's. They were never filed, and that replica applied them in place of the others' entries. A replica that had just started could also take the rival's last entries into its own log.

**The cause.** Any replica that had the asker's last applied Restart would answer. But a history that has gone back has every earlier Restart too.

**The fix.** The asker names the last Restart before its fragments, and those in them. Only a log whose last Restart is one of those fills its gap, lends it scraps or takes its entries (`restartIDs` in `replica/gap.go`).
A first fix, for [bug 131](131-an-entry-with-no-restart-id-was-judged-by-its-term.md), refused only an asker with no restart ID at all, and only while the shard was running. This one takes its place.
That fix also had a refused replica give up its fragments one at a time, which kept it out for minutes. It now gives up all of them once the leader, or every other replica, is of another history.

**The tests** are those of `replica/rival_gap_test.go`.

A replica that has a gap is not ready, and the status counts it as behind (`TestAReplicaWithAGapIsCountedAsBehind`). `status --wait` does not wait for that, so a restart in turn must go by `/readyz`.

**The cost.** A log that has lost its last Restart and every head after it has no gap filled. It gives up what lies beyond, and writes that no other replica has go to the ledger. `GapRequest` and `GapReply` changed on the wire.

**Found by** a developer, as second reader of the fix of bug 131. An independent tester of the rescue of writes found the long wait, on real processes.
