# 262. A node that runs twice raises no alarm

**How it showed.** A copy of `east-0` was started at another address while the original ran. The region rightly ignored it, but
`homeport status` said only that both regions served. The copy's own status listed `voters_missing`, and advised starting a node that was healthy.

**Cause.** The directory's leader refused the copy, and said so only in its log.

**Fix.** It tells the copy too, and both raise an alarm with the two addresses (`directory/duplicates.go`). The copy lists no wait, so `homeport recover` gives it no word.
The alarm needs 3 s of refusals, since a node that has merely moved is refused until its former address is missed.

**The test** is `TestTheStatusNamesANodeThatRunsTwice` in `test/stories/copies`.

**Found by** a check of the promises on real processes.
