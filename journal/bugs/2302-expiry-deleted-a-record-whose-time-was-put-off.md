# 2302. Expiry deleted a record whose time was put off

**How it showed.** An acknowledged merge put a cart's time off, and a takeover stranded it. The cart was deleted for its old time, and the merge was then `guard`, which force does not pass.
It happened at the survivor before the rejoin, in a pause between two replays, and between replays under a second apart.

**Cause.** The fix of [1960](1960-a-record-expired-between-two-replays.md) guessed that replays were under way from whether the count of open items had fallen in 10 s. Nothing waited for the ledger at all.

**Fix.** [Expiry acts only on what is settled](../decisions/expiry.md#what-is-settled). A leader expires nothing until the ledger is complete, and spares each record that an open item writes or checks.
It also waits while its shard lists a loss other than a restart's, since a returning disk showed the same fault in a story. [2452](2452-expiry-after-a-restart-on-old-disks.md) is what that leaves.
The leader only refrains from proposing, so this holds before an upgrade is finished. A survey's period also counts from its end, since one of over 10 s left the steps no turn.

**Cost.** No record of any tenant expires from a takeover until the rejoin, however long that is. A record stays for as long as an item that names it is open.
After lost disks, a shard's records stay until an operator clears the loss, as `TestExpiryGoesOnAfterAReseedAndALostOneIsNotFiled` now does.
A leader reads the open items of each tenant that has something due, once, and again after some have been closed. It keeps 8 bytes for each record that they name.

**Tests.** `test/stories/indexes/settled_test.go`. The simulator's `checkSpared` fails a run in which an open item names an expired record.
`TestAStrandedExpiryIsUndoneAndNotFiled` had demanded that the survivor deletes such a record, and now demands that it stays.
`TestAfterRivalTakeoversABranchThatBeginsWithAnExpiryHidesNoConflict` proposes the survivor's expiries itself, as a leader of 0.4.0 would. The simulator's minute no longer applies to a record that an open item names, nor under such a loss.
The script that showed the third form waits for the survivor to expire a record in the outage, which it no longer does. It holds without that wait.

**Found by** a model, testing on real processes.
