# 1314. One follower's slow disk slowed reads with a token

**How it showed.** With one follower's disk at 10 writes a second, the p99 of such reads through a gateway rose from 7 ms to 600, with no alarm.

**Cause.** A follower sent clients away only once it was 3 s behind, and clients timed only reads without a token.

**Fix.** A [sick](../decisions/one-judgement-of-health.md) node sends clients away from all its shards, and passes on the reads that would wait for it.

**Tests.** `TestOneSickNodeIsPassedOverWithinTenSecondsAndNamed` and `TestASickNodePassesOnTheReadsThatWouldWaitForIt`.

**Found by** a model, which tried situations from other systems' public reports.
