# 165. A torn write put refused requests in the ledger

**How it showed.** An erased replica was catching up from its leader's log when a power loss tore its write. The ledger then had a creation of unknown outcome, though its client had been told long before that the tenant existed.

**Cause.** The entries beyond the tear were given up with no restart ID, since the replica had applied nothing. In a shard that has listed a loss, the leader cannot tell such entries for its own
([bug 131](131-an-entry-with-no-restart-id-was-judged-by-its-term.md)). It filed those that had left nothing in the outbox, which are the requests that it had refused.

**Fix.** Each command now carries its own restart ID. See [bug 170](170-damage-filed-items-that-no-loss-explains.md), which had the same cause.

**Test.** `TestEntriesWithNoRestartIDAreNotFiledIfTheLeaderSendsThemAgain` and `TestEntriesWithNoRestartIDAreNotFiledIfTheirReplicaCatchesUpByASnapshot`, in `test/stories`.

**Cost.** That of bug 170.

**What failed.** At first a replica compared the entries that it gave up with those that it had since applied. If it caught up by a snapshot, it had nothing to compare with.

**Found by** the simulator, with seed 2052000204 of `3c7f658e`.
