# 1141. A stranded quota's retry undid a later change

**How it showed.** East set quota A under a key, and a takeover stranded that. West set B, and then took A's retry. A stayed in force after the rejoin, and B's repeat changed nothing.

**Cause.** When two histories met, retries were set aside only to judge whether the stranded change should be made again ([134](134-a-change-of-quota-was-made-twice.md)). Nothing put back what they had replaced. The same held for a returning disk, whichever history had the retry. And a change that was made again forgot the older ones that it replaced, so a retry that was stranded behind it passed for new.

**Fix.** Wherever two histories meet, retries that replaced a later change are followed by a decision that repeats it (`undoRetries` in `shard/quota_history.go`). A change that is made again adds the older ones to its history (`noteOutranked`).

**Cost.** One more entry in the log.

**What stands.** The retry is in force until its first attempt arrives, since until then the survivor cannot tell it from a new change (B15). It could only refuse every keyed change after the first until the rejoin, which may never come. `TestTheRetryOfAStrandedQuotaUndoesNoLaterOneBeforeTheRejoin` is marked. The limits in 134 stand too.

**Tests.** `TestARetryUndoesNoLaterQuotaHoweverTheRejoinGoes` tries every order of two retries and two new changes. `stranded_quota_test.go` has the stories.

**Found by** an independent audit of recorded requests, made by a model.
