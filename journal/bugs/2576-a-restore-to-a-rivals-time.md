# 2576. A restore to a losing rival's time sold twice, and dropped an order

**Open for the winner's writes, if the loser never wrote the tenant.**

**How it showed.** Each region took over on a true word, and the archive had followed the one that lost. A restore in place to a time of that branch exited with 0. It made a sale again that the saved records had. It also deleted an order that the winner had acknowledged before that time.

**Cause.** A restore knew the saved stranded writes only by the saved line's last epoch, and the branch had had two. The winner's order was in neither the archive's branch nor the ledger.

**Fix.** If the tenant's history shows that the last saved writes are not in force, the restore makes no item again, and names those that it cannot show to be saved. If the other branch had begun by the saved time, it fails for that too (`archive/stranded.go`).

**What is left.** If the loser never wrote a tenant, the saved write is on the winner's order, and the next looks like any later write. Records have no dates, the logs may be trimmed, and the loser's takeover is undone in the tenant's history. The archive has only a reset, like that after a gap. To refuse every time before such a reset would cost the last time before each gap. A fix needs the feed to say that a reset undoes what it gave, and since when.

**Test.** `TestNoWriteIsMadeAgainOnTheRecordsOfAStrandedBranch` and `TestASavedOrderPartsAtTheTakeoverThatStrandedIt`. `TestATimeOfALosingRivalLacksNoWriteOfTheWinner` is marked.

**Found by** a model, testing on real processes.
