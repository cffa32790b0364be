# 743. The writes of unrenamed copies came into force

**How it showed.** Copies of both regions were recovered and written to, without `homeport rehearse`. East was then started on its copies. In each shard that had had no real write meanwhile,
West gave way, and served the rehearsal's writes.

**Cause.** A fork needed each side to lack something. West only seemed to have forgotten entries, though it had never restarted.

**Fix.** It is a fork too if a shard has served all along, and its peer turns up with entries from behind a later recovery (`missedRecovery`). An operator chooses, as for any other.
Commands of earlier releases are judged as before.

**Attempts that failed.** The choice of West is itself a later recovery. That ended the fork, and West gave way after all. The choice now keeps the fork until the other side is re-seeded.
And a side on old disks that served on a false vouch passed for current, so the operator was offered a choice that undid `both` writes (seed 6126064). A word no longer counts for that.

**Cost.** Former machines that were left running, and meet the other region just after it has restarted, need `recover --keep` too.

**What is left.** If West also restarts on unproved disks before the two meet, it looks exactly like a region on old disks. Both wait, and the word that these disks are all that is left keeps the copies' writes.

**Test.** `TestTheWritesOfARehearsalComeIntoForceOnlyIfItsSideIsChosen`.

**Found by** the project's own review of its admitted limits, made by a model.
