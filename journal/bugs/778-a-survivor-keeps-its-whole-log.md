# 778. After `--confirm-down` a survivor keeps its whole log

**How it showed.** Between two sites, a survivor with disks of 12 MiB refused a tenant's writes after 9 MiB, though it held one record.

**Cause.** Only a survivor that the witness elected could abandon its log. After a false word both regions may have taken over, and if both abandoned theirs, the loser's writes could not reach the ledger.

**Fix.** A second word, `vouch gone`, says that the other region has not taken over, and will not before it has rejoined. The lease record keeps it for the term, and the survivor then abandons its log as an elected one does (`lease/gone.go`).
The alarm `log_over_budget` names the word, before writes are refused.

**No design does without a word.** West takes over on a true word, fills its disks, and dies. East returns, takes over on a true word, and fills its own. Each sees just what it would if the other never returned. If both drop their logs, the loser's deletes and overwritten puts are on no disk.

**Not chosen.** To let East alone abandon its log unasked would leave West's half. `homeport recover` does not give the word: nothing that it can see suggests that the word is true.

**Cost.** A false word in both regions leaves the ledger only the loser's records. A takeover in a new term needs the word again.

**Test.** `TestASurvivorOutlastsAnOutageOfAnyLengthBetweenTwoSites`. It used to demand that no word is needed.

**Found by** the project, which had admitted it.
