# 29. An operator's word was carried out minutes after it was given

**How it showed.** A true `confirm_down` reached a directory whose disks hung. Its outcome was `unknown`, so the other region was started again, and was given
a lease. Minutes later the disks returned, the takeover was committed, and in a cut both regions wrote.

**Cause.** The word's age was checked when the takeover was proposed, and nothing takes an entry out of a Raft log again. The leader meanwhile went on conceding, since
a quorum read needs no disk.

**Fix.** An order first has the directory commit an amendment that changes nothing, and is dropped if it is four seconds old by then. Some commit must be the last,
and the disks can hang in that one too. So while a takeover on a word is in its log, a leader concedes nothing and raises an alarm: the other region, which was down,
stays fenced. A later leader commits or discards that entry before it answers. A late `vouch` needed no change, since what it gives counts from when it was proposed.

The runbook no longer says that keeping clients from a region makes it down.

**Tests.** `test/stories/takeovers/held_word_test.go`.

**Cost.** One more commit in the directory for each ordered failover.

**Found by** an independent review of `cd3f5b49`.
