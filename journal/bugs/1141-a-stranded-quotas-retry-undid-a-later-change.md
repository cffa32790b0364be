# 1141. A stranded quota's retry undid a later change

**How it showed.** East set quota A under a key, and a takeover stranded that. West set B, and then took A's retry. A stayed in force after the rejoin, and B's repeat changed nothing.

**Cause.** When two histories met, retries were set aside only to judge whether the stranded change should be made again ([134](134-a-change-of-quota-was-made-twice.md)). Nothing put back what they had replaced. The same held for a returning disk, whichever history had the retry. And a change that was made again forgot the older ones that it replaced, so a retry that was stranded behind it passed for new.

**Fix.** Wherever two histories meet, retries that replaced a later change are followed by a decision that repeats it (`undoRetries` in `shard/quota_history.go`). A change that is made again adds the older ones to its history (`noteOutranked`).

**Cost.** One more entry in the log.

**What stood.** The retry was in force until its first attempt arrived, since until then the survivor could not tell it from a new change.

**Second fix.** From level 4, a change of quota is acknowledged only once it is safe ([the decision](../decisions/safe-writes.md)). So a survivor either has the first attempt, or that was never acknowledged, and the retry is rightly the change. The first fix would then undo an acknowledged retry, so it is kept only for changes of the earlier level.

**What stands.** Below level 4 the retry is still in force until the rejoin. At any level it is if an operator's takeover has undone a change that was acknowledged, and from level 4 it then stays ([2630](2630-a-retried-quota-undoes-a-later-one.md)). The marked test was deleted with the second fix, and is back: `TestTheRetryOfAStrandedQuotaUndoesNoLaterOneBeforeTheRejoin`.

**Tests.** `TestARetryUndoesNoLaterQuotaHoweverTheRejoinGoes` tries every order of two retries and two new changes. `stranded_quota_test.go` has the stories. `TestTheRetryOfAnAcknowledgedQuotaUndoesNoLaterOneBeforeTheRejoin` and `TestTheRetryOfAQuotaThatWasNeverSafeStands` are for the second fix.

**Found by** an independent audit of recorded requests, made by a model.
