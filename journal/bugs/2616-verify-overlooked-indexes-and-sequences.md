# 2616. Verify overlooked indexes and sequences

**How it showed.** `homeport verify` called the regions identical though a tenant's index had other rows in each, if any tenant of that shard had a write in flight. So on a busy cluster it compared no index and no sequence.

**Cause.** Those tables had one digest for the whole shard, which any tenant's difference was taken to explain. The second look at a tenant read only its owner, quota, records and ledger.

**Fix.** A tenant's digest has its part of each table. Those are compared for each tenant that both scans found at one write, and a difference is believed if the same two digests are seen at five looks (`verify/tables.go`).
An index that is being built changes them. For any other tenant the definitions of its indexes are compared, and the command says for how many it left out the rows and the sequences.

**Cost.** A shard's digest is about 50 bytes longer for each table of each tenant. Nodes of 0.4.0 give no such digests, and are compared as before.

**Tests.** `TestASecondLookClearsOnlyATenantThatIsAlike`, `TestATenantThatIsBeingWrittenIsCounted` and `TestATenantsDigestTellsOfItsIndexesAndSequences`.

**Found by** a model, by reading.
