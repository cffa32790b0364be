# 731. A reused key passed a false check

**How it showed.** A commit of one `check` was answered 200 under the key of an earlier commit that had checked something else.

**Cause.** A fingerprint left conditions out, and they are all that such a commit asks.

**Fix.** The fingerprint of a commit of checks alone has its conditions.

**Rejected.** Counting the checks of a commit that also writes. After a failover its client rightly reads again and retries with new ETags. That retry would no longer supersede the stranded item, and an add could be made twice. Its repeat's answer is true as it is: that write was made.

**Cost.** Such a commit that is repeated across the upgrade from 0.2.0 is `idempotency_mismatch`. It writes no record, so a new key is safe.

**Test.** `TestACommitOfChecksIsNoRepeatOfOneThatCheckedSomethingElse`.

**Found by** an independent test of the clients, made by a model.
