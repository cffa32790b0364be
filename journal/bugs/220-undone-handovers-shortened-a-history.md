# 220. Undone handovers shortened a tenant's history in one region

**How it showed.** A tenant had 32 epochs in its history, which is all that is shown. East raised its epoch four times, and a takeover undid that. The regions then showed different histories.

**The cause.** Each handover pushed the oldest epoch out, and its retraction could not bring that back.

**The fix.** The shard keeps 48 epochs, and shows the last 32 (`epochsKept` in `shard/handover.go`). To carry the dropped epoch in the handover would be exact, but would add to the largest entry that there is, a takeover's.
So the histories still differ at their old end if one rejoin undoes more than 16 handovers of one tenant, or if they differed under 0.1.0. The digest shows that, in the table `history`, until later handovers have pushed those epochs out.

**The tests** are the story `bumps` in `shard/kind_test.go`.

**Found by** reading the tables to declare them, and shown by the test that every kind is retracted without a trace.
