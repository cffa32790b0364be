# 701. A replica diverged in a bulk replay

**How it showed.** After a takeover, a restart of one node and a bulk replay, that node served without thousands of acknowledged writes. Once it led, the shard was forked.

**Cause.** A step of the replay ended by the size of the tenant's largest document. When a rejoin undid the tenant, its row left the store, but that size stayed in the tenant cache.
So a replica that had restarted made longer steps than the others, and its outbox had other entries.

**Fix.** A step ends by the records that it has read. A command sees nothing of a row that the store lacks, and a purge does not copy the size. Four more things depended on one node:

- A Restart took its flags from the command before it in the batch. Each entry now begins with none.
- A replay asked a Bloom filter whether its item was alone under its key, and an undo asked one whether to drop a kept retry. A filter lets everything through after a start. Both now ask the store.
- A commit did not say which release had proposed it, so a handover that it made followed the rules of 0.1.0. Every command now says so.

A command of an earlier release keeps the effect that it had there (`beforeThirdRelease`).

**Cost.** One more read for each replayed item, and for each undone write with an idempotency key.

**What stands.** If 0.2.0 is stopped within a minute of such a replay, no checkpoint has it, and the cached size is on no disk. All three replicas then apply it again with longer steps, and refuse
conditional writes that were acknowledged. The shard is `forked`: keep the other region, which has those that had crossed the link. So let a minute pass before an upgrade.

**No later release can tell which steps were made.** Take two runs of 0.2.0 with the same log, in one of which the replicas restarted in turn between the rejoin and the replay. They leave the same disks, and one made short steps and the other long ones.
A conditional write after the step was acknowledged in one and refused in the other. Whichever length a later binary takes, it is wrong for one run. To work the size out from the ledger's items would only change which.
To refuse the folder would not help either, since 0.2.0 forgets the size at its own restart. `TestAStepOfTheSecondReleaseIsAppliedAgainAsItWasAcknowledged` shows the two, and is expected to fail.

**It is open all the same,** as a model second reader judged. The refused writes are still in the Raft log, behind a step that is plainly 0.2.0's. A later binary could list a possible loss and file them as `outcome_unknown`, as it does
[in other doubts](21-the-ledger-was-given-writes-in-force.md). That has not been tried.

**Tests.** Those of `shard/determinism_test.go`, first of all `TestARestartChangesNoStepOfABulkReplay`.

**Found by** an independent test of the data, made by a model.
