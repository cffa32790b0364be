# 743. The writes of unrenamed copies came into force

**How it showed.** Copies of both regions were recovered and written to, without `homeport rehearse`. East was then started on its copies. In each shard that had had no real write meanwhile,
West gave way, and served the rehearsal's writes.

**Cause.** A fork needed each side to lack something. West only seemed to have forgotten entries, though it had never restarted.

**Fix.** It is a fork too if a shard has served all along, and its peer turns up with entries from behind a later recovery (`missedRecovery`). An operator chooses, as for any other.
So it is if that peer has restarted on unproved disks, and the shard has restarted too or serves on a vouch. It then looks exactly like a shard on old disks, so the status names the side that merely has more.
Commands of earlier releases are judged as before.

**Attempts that failed.** The choice of West is itself a later recovery. That ended the fork, and West gave way after all. The choice now keeps the fork until the other side is re-seeded.
And a side on old disks that served on a false vouch passed for current, so the operator was offered a choice that undid `both` writes (seed 6126064). The simulator's operator, who kept whichever side served, now follows the status's advice.

**Cost.** Former machines that were left running, and meet the other region just after it has restarted, need `recover --keep` too. So do disks from before a recovery, if the other region has lost power as well.

**What stands,** as an exception in `docs/promises.md`. If the rehearsal's own machines stay up, and meet a region that has just lost power, they confirm it. That is a region's return on old disks while the other remembers, which must need nobody. `homeport rehearse` renames the copies, and so rules it out.
Calling it a fork was tried, with no side prevailing unasked. West then waited, but so did the true return in `TestFormerDisksGiveWayUnaskedToAShardThatServesSinceALaterRecovery`, which breaks A20. The two runs have the same steps, so no rule can part them.

So it is with copies of one region that went on by `vouch region`, and took nothing over. That word was false of them, and they look like a region that wrote its own tenants in a cut.
A choice would have no right answer there, since both sides' writes must stay.

**A rehearsal of one region.** Its copies are recovered alone, and so take over. When the real region was started on them, the other rejoined, and its later writes went to the ledger.
The takeover's word had given those up, so this was no fork. It now is one, if the takeover is open, follows a recovery that the other side never saw, and its shard has since restarted on unproved disks (`doubtsTakeover`).
Any restart counts if the other side has run all along. A true survivor that was recovered alone, and loses power again before the rejoin, has the same disks. It needed `recover` already, and now needs `--keep`. The status names it.

**Tests.** `test/stories/olddisks/unrenamed_rehearsal_test.go`, whose last two are marked.

**Found by** the project's own review of its admitted limits, made by a model.
