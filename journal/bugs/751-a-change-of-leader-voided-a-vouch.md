# 751. A change of leader voided an accepted vouch

**How it showed.** `vouch region` was accepted just after a power loss, and the shards went on waiting. `TestADeposedRegionTakesOverOnAnOperatorsWord` failed once in 42 runs.

**Cause.** [390](390-an-accepted-vouch-was-ignored.md) mended one of three ways. A group that changes leader as it starts may commit two Restarts, and the directory took the second history for a successor on other machines, which may use no earlier word. And a word that came just before a shard's first claim was void for the same reason.

**Fix.** Each shard's page counts the vouches that a predecessor could have used (`lease/vouch.go`). A history of the same processes that was never confirmed spends none. A vouch waits for shards that are starting, and an election no longer counts as a loss.

**Cost.** The answer to `vouch region` comes up to 2 s later while some replica is not ready.

**Tests.** `TestAVouchOutlastsAStallInTheFirstElection` and `TestAVouchCoversAShardThatIsStillStarting`.

**Found by** a study of CI's failures, made by a model.
