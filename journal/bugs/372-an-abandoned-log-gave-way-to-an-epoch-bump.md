# 372. An abandoned log gave way to an epoch bump

**How it showed.** No disk was lost and every word was true, yet 130 acknowledged writes were `lost`. A possible loss was listed.

1. East took over, passed `--log-budget`, abandoned its log, and went down.
2. West was recovered alone. Its shards raised their epochs, and it went down too before they had taken over.
3. Both returned. East's shards surrendered and were re-seeded, with no log to put in the ledger.

**Cause.** A restarted survivor gives way to a peer shard with an epoch bump that it never saw, since it may be on disks that were put back. The rule that the only
copy of some writes wins was applied only against a takeover, and West's shards had made none.

**Fix.** A bump does not count against a survivor that has trimmed what its peer shard lacks, and lacks nothing that both regions had (`yieldsTo` in
`ownership/reconcile.go`). West is re-seeded instead, as it would have been a moment later, and its writes reach the ledger whole.

**Found by** the simulator, as a lag that was too low: seed 153542000241 on 25bedfdd. The test is `TestAnAbandonedLogDoesNotGiveWayToARecoveryThatOnlyRaisedEpochs`.
