# 2107. A purge was not repeated by an erased replica's successor

**How it showed.** Seed 100508812971. A deletion said `purged`, and one node's Raft log still had a document of its tenant.

**Cause.** That node had purged its files, and recorded the ticket. Its shard then went on without it, from older logs. Its replica was erased, and the successor was sent the tenant's writes and deletion again. It came to the same ticket, found that recorded, and purged nothing.

**Fix.** To erase a replica also removes that record (`forgetPurge`).

**Test.** `TestAnErasedReplicaLeavesNoRecordOfItsPurge`, and the seed.

**Found by** the simulator, with a random seed.
