# 80. Nobody was told that a region with stopped clocks had written too late

**How it showed.** East is paused with all its clocks stopped, and West takes over. East wakes with the rest of its lease, and acknowledges writes under the old epoch. They reached the ledger like any stranded write, and nothing said that there had been two writers. The promises did not list it.

**Cause.** A lease is a duration on the holder's clock. To a region whose clocks have stopped, no time has passed. Only a round trip to another site for each write could prevent this. Dropping the lease when the wall clock jumps would not: that clock may stop too, and leases would then depend on every step of a calendar.

**Fix.** It is listed, and told. The survivor's answers say for how long its takeover has been in effect. If the deposed region held a lease since then by its own clock, it logs a warning and raises an alarm for an hour (`lease/overlap.go`). A false `--confirm-down` raises it too.

The alarm is kept in the memory of the directory's leader. It is missed if that node restarts first, or if the survivor's directory has changed leader since the region woke. The ledger has the writes in any case.

**Test.** `TestARegionWhoseClocksStoppedTellsThatItWroteTooLate`, in `internal/core`.

**Cost.** Two messages each have one more field.
