# 221. The key of a stranded quota was noted differently in each region

**How it showed.** In a long cut, the same quota was set twice under one idempotency key, which had expired in between. A takeover stranded both. The survivor noted the key with the second change, and the deposed region with the first.
If the tenant's creation was stranded too, whether the key was kept depended on which region created the tenant again.

**The cause.** The last to be filed won, and the regions file in opposite orders.

**The fix.** The later change wins (`noteStrandedQuotaKey` in `shard/quota_history.go`). Notes that 0.1.0 made are left as they are, so a cluster that met this bug has digests that differ in the table `stranded_quota_keys`, until the shard is re-seeded.
That is open, and `TestTheNoteOfAStrandedQuotasKeyThatAnEarlierReleaseLeftIsMended` is marked. No fix was tried. That of bug 744 does not fit, since neither region can tell that its note is the wrong one.

**The test** is the story `a quota whose key is used again` in `shard/kind_test.go`.

**Found by** reading the tables to declare them, and shown by the test that every kind leaves the regions with the same tables.
