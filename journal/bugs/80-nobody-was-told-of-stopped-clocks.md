# 80. Nobody was told that a region with stopped clocks had written too late

**How it showed.** East is paused with all its clocks stopped, and West takes over. East wakes with the rest of its lease, and acknowledges writes under the old epoch. They reached the ledger like any stranded write, and nothing said that there had been two writers. The promises did not list it.

**Cause.** A lease is a duration on the holder's clock. To a region whose clocks have stopped, no time has passed. Only a round trip to another site for each write could prevent this. Dropping the lease when the wall clock jumps would not: that clock may stop too, and leases would then depend on every step of a calendar.

**Fix.** It is listed, and told. The survivor's answers say for how long its takeover has been in effect. If the deposed region held a lease since then by its own clock, it logs a warning and raises an alarm for an hour (`lease/overlap.go`). A false `--confirm-down` raises it too.

At first the alarm was missed if the survivor's directory had changed leader since the region woke, and ended when the deposed region's did. Every node now notes when its region's takeover came into effect, and the alarm is passed on with the lease.
It is still only in memory. It is missed if the node that leads either directory when the regions meet has restarted since the region woke, and ends if the whole region restarts.

No disk can mend that. A region that writes, is paused and reboots has the same disks as one that is paused with its clocks stopped, writes and reboots, and the survivor has heard the same from both.
So silence must not stand for "it did not happen". Every such write reaches the ledger, which is durable. While that has open items, a region that has ever been taken over has a second alarm, [of the kind `stranded_writes`](1011-a-plain-kill-raised-writers-overlapped.md), which says that it *may* have happened. That rests on no memory and on no clock.

**What was rejected.** The second alarm could be left out where both regions' leaders ran throughout. But with 1% of drift their clocks rule an overlap out only for a takeover of some seconds.

**Tests.** `test/stories/takeovers/stopped_clocks_test.go`, and a planted bug.

**Cost.** Three messages each have one more field. The second alarm follows every takeover that strands writes, until they are decided, though no clock has stopped in most.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
