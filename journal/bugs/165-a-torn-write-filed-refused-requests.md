# 165. A torn write put refused requests in the ledger

**How it showed.** An erased replica was catching up from its leader's log when a power loss tore its write. The ledger then had a creation of unknown outcome, though its client had been told long before that the tenant existed.

**Cause.** The entries beyond the tear were given up with no restart ID, since the replica had applied nothing. In a shard that has listed a loss, the leader cannot tell such entries for its own
([bug 131](131-an-entry-with-no-restart-id-was-judged-by-its-term.md)). It filed those that had left nothing in the outbox, which are the requests that it had refused.

**Fix.** A replica compares the entries that it gave up with those that it has since applied. One with the same term, index and proposals is of the present history (`alsoIn` in `replica/rescue.go`).

**Test.** `TestEntriesWithNoRestartIDAreNotFiledIfTheLeaderSendsThemAgain` in `internal/core`.

**Cost.** A rescue reads those entries of the log.

**What remains.** If the replica catches up by a snapshot instead, it has nothing to compare with, and such requests are filed as of unknown outcome. That is the cost of bug 131.
`TestEntriesWithNoRestartIDAreNotFiledIfTheirReplicaCatchesUpByASnapshot` is expected to fail.

**Found by** the simulator, with seed 2052000204 of `3c7f658e`.
