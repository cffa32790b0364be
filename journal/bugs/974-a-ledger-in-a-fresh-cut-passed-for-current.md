# 974. A ledger in a fresh cut passed for current

**How it showed.** `stranded export --region east` printed a record's old contents as `current`, with no warning, just after `status` had said that the link was down. The script `stranded-in-a-cut` failed now and then for it.

**Cause.** `list`, `export` and `summary` warned only if a status said that the link was down. Each node notices a cut by itself, after about 1.5 s, and the two commands asked different nodes. A status that failed gave no warning either. The script waited for the cut to be noticed, and so hid most of the bug.

**Fix.** The commands warn unless the region's lag, which never understates, shows that it has all that the other had written when the command began (`reconcile.AwaitCurrent`).

**Cost.** Those commands wait for about one lag, and for 3 s at most. A tenant's own token may not read the status, so it always gets the warning.

**Test.** `TestOnlyLagShowsThatALedgerIsCurrent`. The script now exports at once after the cut.

**Found by** CI.
