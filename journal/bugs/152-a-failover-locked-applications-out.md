# 152. A failover on true words locked applications out

**How it showed.** East lost power, and West was dead. After the runbook's `vouch disks` and `failover --confirm-down`, East served, but answered every token but the bootstrap one with `unavailable`
for as long as West stayed dead. Only `vouch region` ended that, and it is false if West had taken over.

**Cause.** A directory that may have forgotten revocations ([bug 65](65-a-revoked-secret-was-honoured.md)) waited for the other region or for a vouch for the region. [Bug 33](33-a-failover-asked-for-a-false-vouch.md) had added another way out of the wait, and credentials did not follow.

**Fix.** A word for the disks counts too, in a survivor that holds its lease. The lease record notes which restart of the directory the word was for (`SurvivesOnVouchedDisks`), so one that old disks bring back counts for nothing.
A takeover alone still does not count. The prompt and the runbook say what the word gives up.

The failover's detail now says that it waits for shards that restarted, and the status's headline no longer advises a vouch for the region above an alarm that forbids it.

**Tests.** `TestATakeoverOnVouchedDisksLetsApplicationsIn` and `TestOnlyAWordSinceItsRestartLetsASurvivorJudgeSecrets` in `test/stories`, and `TestTheVerdictNamesTheRunbookOfTheCause`.

**Cost.** After that word, a secret whose revocation only the dead region has works again, until it is revoked again or that region returns.

**Found by** an independent tester of the operator's tools, on real processes.
