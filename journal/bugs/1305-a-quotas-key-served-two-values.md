# 1305. A quota's idempotency key served two values

It broke B14.

**How it showed.** A change of quota under a key that had been used for another `max_bytes` was answered 200, and applied.

**Cause.** The request's number was one hash of the key and the value, and its idempotency record was kept under that.

**Fix.** The number now has 39 bits for the key and 23 for the value (`quotaRequest` in `shard/quota_change.go`). The record is kept under the first, with the second as its fingerprint. One number was kept because stranded and lost changes carry it through four tables. A first attempt from before the upgrade is still found by its old number.

**What that left.** One misused key in eight million passed for a repeat, and changed nothing. From level 5 (`ExactQuotas`) the exact value goes beside the number, through entries, decisions and notes, and is the record's fingerprint.
That costs up to 12 bytes in each. A key that was first used before the upgrade keeps its 23 bits until it expires.
`TestNoOtherValuePassesForAQuotasRepeat` and `TestNoOtherValuePassesForTheRepeatOfAQuotaThatWasMadeAgain` search for such a value, and send it.

**Tests.** `TestAQuotasKeyIsNotUsedAgainForAnotherValue`, `TestAQuotasKeyOutlastsTheUpgrade`, and the checker's rule for keys.

**Found by** a review, made by a model.
